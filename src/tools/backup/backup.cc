// Invariant: a file is deleted only after a durable manifest that omits it.
#include "tools/backup/backup.h"

#include <filesystem>
#include <map>

#include "base/checksum.h"
#include "base/serialization.h"
#include "cluster/migration/messages.h"
#include "cluster/migration/slot_exporter.h"
#include "cluster/transfer/file_verification.h"
#include "cluster/transfer/transfer_service.h"
#include "runtime/async/state_file.h"
#include "storage/files/file_removal.h"
#include "storage/store/manifest.h"
#include "storage/store/source_rules.h"
#include "streaming/archive/lost_keys.h"

namespace pinkv {
namespace {

constexpr size_t kConcurrentShardCount = 4;
constexpr std::string_view kPartPrefix = "shard-";
constexpr uint32_t kRecoveryEpochsFormatVersion = 1;

// The manifest lists neither the parts of an interrupted run nor those of an interrupted removal.
Task<Result<bool>> IsPartDirectory(Runtime& runtime, std::string directory, std::string name) {
  const std::filesystem::path path(name);
  if (!ParsePartName(path.extension() == ".removed" ? path.stem().native() : name)) co_return false;
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await runtime.file_system().ListDirectory(directory + "/" + name));
  co_return std::ranges::all_of(entries, [](const DirectoryEntry& entry) {
    const std::filesystem::path file(entry.name);
    return !entry.is_directory && (file.extension() == ".values" || file.extension() == ".range" ||
                                   file.stem() == "staging" || file.stem() == "leases");
  });
}

// For each shard with a part: the epoch at its oldest cut.
Result<std::map<ShardId, Epoch>> FindCutEpochs(std::span<const BackupManifest::Part> parts,
                                               const KeyHasher& hasher) {
  std::map<ShardId, Epoch> epochs;
  for (const BackupManifest::Part& part : parts) {
    const std::optional<ShardId> shard = ParsePartName(part.name);
    if (!shard) continue;
    ASSIGN_OR_RETURN(const CheckpointMetadata metadata, part.DecodeMetadata(hasher));
    const Epoch epoch = metadata.cut.position.epoch;
    Epoch& oldest = epochs.try_emplace(*shard, epoch).first->second;
    oldest = std::min(oldest, epoch);
  }
  return epochs;
}

class BackupRun {
 public:
  BackupRun(const ClusterAccess& cluster, std::string directory, BackupManifest previous,
            BackupProgress& progress)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        environment_{runtime_, directory},
        directory_(std::move(directory)),
        manifest_(std::move(previous)),
        previous_parts_(std::exchange(manifest_.parts, {})),
        progress_(progress) {}

  Task<Status> Run(uint32_t generation_count) {
    BackupManifest previous = manifest_;
    previous.parts = previous_parts_;
    manifest_.started_at = runtime_.GetUnixTime();
    manifest_.live_size = LiveDataSize{};
    CO_RETURN_IF_ERROR(co_await CheckNoNewRecovery());
    CO_RETURN_IF_ERROR(
        co_await Race(runtime_,
                      ProcessSlotsByOwner(cluster_, SlotSet::All(), kConcurrentShardCount,
                                          std::bind_front(&BackupRun::CopyPart, this),
                                          [this] { return advance_count_; }),
                      TrackProgress()));
    UpdateProgress();
    progress_.lost_slots = GetSlots(lost_keys_) | lost_slots_;
    CO_RETURN_IF_ERROR(co_await CheckNoNewLoss());
    // The download retries through a recovery.
    CO_RETURN_IF_ERROR(co_await CheckNoNewRecovery());
    if (generation_count > 0 && !previous.parts.empty()) {
      CO_RETURN_IF_ERROR(co_await SaveGeneration(environment_, directory_, std::move(previous)));
    }
    CO_RETURN_IF_ERROR(co_await WriteBackupManifest(runtime_, directory_, manifest_));
    CO_RETURN_IF_ERROR(
        co_await PruneGenerations(environment_, directory_, generation_count, manifest_));
    co_return co_await RemoveObsoleteFiles();
  }

 private:
  // A shard gets another part if it gains slots after its first one was cut.
  std::string ChoosePartName(ShardId shard) const {
    for (size_t index = 0;; ++index) {
      std::string name = FormatPartName(shard, index);
      if (std::ranges::count(manifest_.parts, name, &BackupManifest::Part::name) == 0) return name;
    }
  }

  PeerAddress ChooseSource(const ClusterLayout::Shard& shard, const std::string& name) {
    const auto previous = std::ranges::find(previous_parts_, name, &BackupManifest::Part::name);
    const CopyId preferred = previous == previous_parts_.end() ? CopyId{} : previous->source;
    return SelectBackupSource(shard, preferred, attempt_counts_[name]++);
  }

  Task<Result<SlotSet>> CopyPart(ClusterLayout::Shard shard, SlotSet slots) {
    const std::string name = ChoosePartName(shard.id);
    CO_ASSIGN_OR_RETURN(const LocalPeer peer, OpenLocalPeer(cluster_, manifest_.cluster_id));
    CO_ASSIGN_OR_RETURN(const auto minimum_cut, co_await FetchBackupCut(*peer.network, shard));
    CO_ASSIGN_OR_RETURN(const auto part, co_await OpenPart(name));
    CO_ASSIGN_OR_RETURN(auto store, co_await part->OpenTransferStore({}));
    TransferService transfers(std::move(store), *peer.network);
    const DownloadRequest request{
        .source = ChooseSource(shard, name),
        .lease = {.id = LeaseId{ComputeChecksum(name, manifest_.backup_id)},
                  .holder = "backup",
                  // A lease stores the ranges of the excluded slots once for each file.
                  .slots = LimitRunRanges(slots) == slots ? slots : SlotSet::All(),
                  .minimum_cut = minimum_cut}};
    CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                        co_await DownloadAndRecordAdvance(transfers, request, transfers_[name]));

    // The checkpoint, not the routing map, says which slots the shard owned at its cut.
    CO_ASSIGN_OR_RETURN(const auto contents, SplitCheckpoint(checkpoint, part->context().hasher));
    CO_RETURN_IF_ERROR(CheckBackupIsLoaded(contents.metadata.sources, slots));
    slots = slots & contents.metadata.owned_slots;
    checkpoint.files = SelectSlots(checkpoint.files, slots);
    const std::optional<LiveDataSize> live_size =
        co_await FetchLiveSize(*peer.network, request.source, slots);
    CO_ASSIGN_OR_RETURN(const uint64_t size_bytes,
                        co_await VerifyStagedFiles(*part, request.lease.id, checkpoint.files));
    CO_ASSIGN_OR_RETURN(LostKeys lost_keys,
                        co_await FindLostKeys(part->context(), checkpoint, slots));
    lost_keys_.merge(lost_keys);
    lost_slots_ = lost_slots_ | (contents.metadata.GetLostSlots() & slots);
    if (!slots.empty()) {
      manifest_.parts.push_back(
          {name, slots, request.source.copy, DescribeCheckpoint(checkpoint), size_bytes});
      AddLiveSize(manifest_.live_size, live_size);
    }
    co_return slots;
  }

  // A failed download advances if it leaves fewer bytes than any before it from that source.
  // Received bytes would not do: a download that always restarts would be retried indefinitely.
  Task<Result<Checkpoint>> DownloadAndRecordAdvance(TransferService& transfers,
                                                    const DownloadRequest& request,
                                                    TransferProgress& progress) {
    const uint64_t received_bytes = progress.bytes_received;
    Result<Checkpoint> checkpoint = co_await transfers.DownloadCheckpoint(request, progress);
    if (!checkpoint && progress.bytes_received > received_bytes) {
      const uint64_t missing_bytes = progress.bytes_total - progress.bytes_done;
      uint64_t& minimum =
          min_missing_bytes_.try_emplace({request.lease.id, request.source.copy}, UINT64_MAX)
              .first->second;
      if (missing_bytes < minimum) ++advance_count_;
      minimum = std::min(minimum, missing_bytes);
    }
    co_return checkpoint;
  }

  // Returns their size. A damaged file is unstaged, so that the retry downloads it again.
  static Task<Result<uint64_t>> VerifyStagedFiles(BackupPart& part, LeaseId download,
                                                  const FileSet& files) {
    Result<uint64_t> size_bytes = 0;
    for (const FileSetEntry& entry : files) {
      const Status status = co_await VerifyFile(part.files(), entry);
      if (!status) {
        part.leases().staging().Remove(download, entry.file->data_file()->id());
        size_bytes = MakeError(ErrorCode::kAborted, "{}", status.error());
      }
      if (size_bytes) *size_bytes += CountLiveBytes(entry);
    }
    CO_RETURN_IF_ERROR(co_await part.leases().staging().WaitUntilDurable());
    co_return size_bytes;
  }

  Task<Result<std::unique_ptr<BackupPart>>> OpenPart(const std::string& name) {
    return BackupPart::Open(environment_, directory_ + "/" + name, manifest_.hash_seed);
  }

  // The previous backup may hold the last instance of what the cluster has lost.
  Task<Status> CheckNoNewLoss() {
    if (progress_.lost_slots.empty() || previous_parts_.empty()) co_return {};
    LostKeys previous_keys;
    SlotSet newly_lost_slots = lost_slots_;
    for (const BackupManifest::Part& stored : previous_parts_) {
      const SlotSet slots = stored.slots & progress_.lost_slots;
      if (slots.empty()) continue;
      CO_ASSIGN_OR_RETURN(const auto metadata,
                          stored.DecodeMetadata(KeyHasher(manifest_.hash_seed)));
      newly_lost_slots = newly_lost_slots - (metadata.GetLostSlots() & slots);
      // A part that is unreadable may still be the operator's best source.
      if (auto keys = co_await ReadLostKeys(stored, slots)) previous_keys.merge(*keys);
    }
    const SlotSet slots = FindNewLosses(previous_keys, lost_keys_) | newly_lost_slots;
    if (slots.empty()) co_return {};
    co_return MakeError(ErrorCode::kDataLoss,
                        "data loss: the cluster has lost keys in slots {} since the backup in {}, "
                        "which is kept because it may still have them. Restore those slots or "
                        "rewrite the keys; until then, back up into another directory",
                        slots.ToString(), directory_);
  }

  // A loss that the operator has accepted leaves no markers. A part's cut shows whether it precedes
  // its shard's recovery. A shard without a part may have gained slots since, so a file records the
  // recoveries that have passed this check.
  Task<Status> CheckNoNewRecovery() {
    const Result<RecoveryEpochs> current = co_await FetchRecoveryEpochsWithRetry(cluster_);
    CO_RETURN_IF_ERROR(current);
    CO_ASSIGN_OR_RETURN(const auto cut_epochs,
                        FindCutEpochs(previous_parts_, KeyHasher(manifest_.hash_seed)));
    StateFile file(runtime_, directory_, "recovery-epochs", kRecoveryEpochsFormatVersion);
    const auto content = co_await file.Read();
    RecoveryEpochs recorded;
    if (content && *content) {
      CO_ASSIGN_OR_RETURN(recorded, Decode<RecoveryEpochs>(**content));
    } else if (!content && content.error().code != ErrorCode::kCorruption) {
      co_return std::unexpected(content.error());
    }
    for (const auto& [shard, epoch] : *current) {
      const Epoch previous = cut_epochs.contains(shard) ? cut_epochs.at(shard) : recorded[shard];
      recorded[shard] = std::max(recorded[shard], epoch);
      if (previous_parts_.empty() || epoch <= previous) continue;
      co_return MakeError(ErrorCode::kDataLoss,
                          "data loss: shard {} was recovered with --accept-data-loss since the "
                          "backup in {}, which is kept because it may have the lost keys. To "
                          "continue, rename that directory or back up into another one",
                          shard, directory_);
    }
    co_return co_await file.Write(Encode(recorded));
  }

  Task<Result<LostKeys>> ReadLostKeys(const BackupManifest::Part& stored, SlotSet slots) {
    CO_ASSIGN_OR_RETURN(const auto part, co_await OpenPart(stored.name));
    CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                        co_await OpenCheckpoint(part->files(), stored.checkpoint));
    co_return co_await FindLostKeys(part->context(), std::move(checkpoint), std::move(slots));
  }

  Task<Status> RemoveObsoleteFiles() {
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await runtime_.file_system().ListDirectory(directory_));
    for (const DirectoryEntry& entry : entries) {
      if (!entry.is_directory || !entry.name.starts_with(kPartPrefix)) continue;
      const auto stored =
          std::ranges::find(manifest_.parts, entry.name, &BackupManifest::Part::name);
      if (stored == manifest_.parts.end()) {
        CO_ASSIGN_OR_RETURN(const bool is_part,
                            co_await IsPartDirectory(runtime_, directory_, entry.name));
        if (!is_part) continue;
        CO_RETURN_IF_ERROR(co_await RemoveCopyDirectory(runtime_, environment_.scheduler,
                                                        directory_ + "/" + entry.name));
        continue;
      }
      CO_ASSIGN_OR_RETURN(const auto part, co_await OpenPart(entry.name));
      CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                          co_await OpenCheckpoint(part->files(), stored->checkpoint));
      // Opening the store also takes the staging table's references.
      CO_RETURN_IF_ERROR(co_await part->OpenTransferStore(std::move(checkpoint)));
      std::vector<FileId> ids;
      for (const FileKind kind : {FileKind::kValueSegment, FileKind::kRangeRun}) {
        std::ranges::transform(part->files().List(kind), std::back_inserter(ids), &DataFile::id);
      }
      part->files().StartCollecting();
      co_await part->files().WaitForCollection(std::move(ids), runtime_.Now());
    }
    co_return {};
  }

  void UpdateProgress() {
    progress_ = {};
    for (const auto& [name, transfer] : transfers_) {
      progress_.bytes_done += transfer.bytes_done;
      progress_.bytes_total += transfer.bytes_total;
      progress_.bytes_received += transfer.bytes_received;
    }
  }

  Task<Status> TrackProgress() {
    while (true) {
      co_await runtime_.Sleep(100ms);
      UpdateProgress();
    }
  }

  const ClusterAccess& cluster_;
  Runtime& runtime_;
  BackupEnvironment environment_;
  std::string directory_;
  BackupManifest manifest_;
  std::vector<BackupManifest::Part> previous_parts_;
  std::map<std::string, size_t> attempt_counts_;
  std::map<std::string, TransferProgress> transfers_;
  std::map<std::pair<LeaseId, CopyId>, uint64_t> min_missing_bytes_;
  LostKeys lost_keys_;
  SlotSet lost_slots_;
  uint64_t advance_count_ = 0;
  BackupProgress& progress_;
};

// Claims an empty directory with a manifest without parts, so that an interrupted backup resumes.
Task<Result<BackupManifest>> OpenBackupDirectory(Runtime& runtime, const std::string& directory,
                                                 const ClusterLayout& layout) {
  CO_RETURN_IF_ERROR(co_await runtime.file_system().CreateDirectories(directory));
  CO_ASSIGN_OR_RETURN(auto existing, co_await ReadBackupManifest(runtime, directory));
  if (existing && existing->cluster_id != layout.cluster_id) {
    co_return MakeError(ErrorCode::kAlreadyExists, "{} holds a backup of another cluster",
                        directory);
  }
  if (existing) co_return std::move(*existing);
  CO_ASSIGN_OR_RETURN(const auto entries, co_await runtime.file_system().ListDirectory(directory));
  for (const DirectoryEntry& entry : entries) {
    if (entry.name.starts_with(kPartPrefix) || entry.name.starts_with(kGenerationPrefix)) {
      co_return MakeError(ErrorCode::kAlreadyExists, "{} is no backup, but contains {:?}",
                          directory, entry.name);
    }
  }
  const BackupManifest manifest{.backup_id = runtime.GetRandom(),
                                .cluster_id = layout.cluster_id,
                                .hash_seed = layout.hash_seed};
  CO_RETURN_IF_ERROR(co_await WriteBackupManifest(runtime, directory, manifest));
  co_return manifest;
}

}  // namespace

Task<Status> CreateBackup(const ClusterAccess& cluster, std::string directory,
                          BackupProgress& progress, uint32_t generation_count) {
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await cluster.fetch_layout());
  CO_ASSIGN_OR_RETURN(BackupManifest previous,
                      co_await OpenBackupDirectory(cluster.runtime, directory, layout));
  BackupRun run(cluster, std::move(directory), std::move(previous), progress);
  co_return co_await run.Run(generation_count);
}

}  // namespace pinkv
