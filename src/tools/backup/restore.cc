#include "tools/backup/restore.h"

#include <algorithm>
#include <set>

#include "cluster/migration/migration_state.h"
#include "cluster/transfer/transfer_service.h"
#include "storage/files/file_removal.h"
#include "streaming/archive/lost_keys.h"
#include "streaming/archive/restore_files.h"

namespace pinkv {
namespace {

// Each takes scratch space for one run.
constexpr size_t kConcurrentShardCount = 4;
// Bounds the scratch space and the work that a failover repeats.
constexpr uint64_t kTargetRunBytes = 4 * kGiB;

uint64_t CountBytes(const FileSet& files, const SlotSet& slots) {
  uint64_t byte_count = 0;
  for (const FileSetEntry& entry : SelectSlots(files, slots)) byte_count += CountLiveBytes(entry);
  return byte_count;
}

struct SourcePart {
  BackupManifest::Part stored;
  // If it is a salvage from the target cluster.
  std::optional<std::vector<SlotClaim>> salvaged_generations{};
};

struct OpenPart {
  std::unique_ptr<BackupPart> part;
  Checkpoint checkpoint;
};

class RestoreRun {
 public:
  RestoreRun(const ClusterAccess& cluster, RestoreOptions options, BackupProgress& progress,
             SlotSet& restored_slots)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        environment_{runtime_},
        options_(std::move(options)),
        progress_(progress),
        restored_slots_(restored_slots),
        restorer_(cluster, progress, restored_slots, report_) {}

  Task<Status> Run() {
    CO_ASSIGN_OR_RETURN(manifest_, co_await ReadFinishedBackup(runtime_, options_.directory));
    SlotSet slots;
    for (const BackupManifest::Part& part : manifest_.parts)
      slots = slots | (part.slots & options_.slots);
    if (slots.empty()) {
      co_return MakeError(ErrorCode::kInvalidArgument, "the backup in {} has none of the slots {}",
                          options_.directory, options_.slots.ToString());
    }
    CO_ASSIGN_OR_RETURN(layout_, co_await FetchLayoutWithRetry(cluster_));
    for (const BackupManifest::Part& stored : manifest_.parts) {
      if (!(stored.slots & slots).empty()) CO_RETURN_IF_ERROR(co_await InspectPart(stored));
    }
    Status status = co_await restorer_.Run(std::move(slots), kConcurrentShardCount,
                                           std::bind_front(&RestoreRun::RestoreNextRun, this));
    // Those of the runs that a failure has cancelled.
    for (const std::string& directory : std::set(scratch_directories_)) {
      const Status removed = co_await RemoveScratchDirectory(directory);
      if (status) status = removed;
    }
    CO_RETURN_IF_ERROR(status);
    if (!report_.skipped_slots.empty() &&
        (restored_slots_.empty() || options_.slots != SlotSet::All())) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "a salvage replaces only the slots that have stayed in its shard");
    }
    if (!report_.serving_slots.empty() && restored_slots_.empty()) {
      co_return MakeError(ErrorCode::kInvalidArgument, "none of the salvaged slots is lost");
    }
    co_return {};
  }

  const RestoreReport& report() const { return report_; }

 private:
  Task<Result<OpenPart>> OpenStoredPart(const BackupManifest::Part& stored) {
    OpenPart opened;
    CO_ASSIGN_OR_RETURN(
        opened.part, co_await BackupPart::Open(environment_, options_.directory + "/" + stored.name,
                                               manifest_.hash_seed, OpenMode::kReadOnly));
    CO_ASSIGN_OR_RETURN(opened.checkpoint,
                        co_await OpenCheckpoint(opened.part->files(), stored.checkpoint));
    co_return opened;
  }

  // Finds its size and its losses, and so a missing file, before any slot changes.
  Task<Status> InspectPart(const BackupManifest::Part& stored) {
    const SlotSet slots = stored.slots & options_.slots;
    CO_ASSIGN_OR_RETURN(const OpenPart opened, co_await OpenStoredPart(stored));
    StorageContext& context = opened.part->context();
    progress_.bytes_total += CountBytes(opened.checkpoint.files, slots);
    CO_ASSIGN_OR_RETURN(const LostKeys lost_keys,
                        co_await FindLostKeys(context, opened.checkpoint, slots));
    CO_ASSIGN_OR_RETURN(const auto metadata, stored.DecodeMetadata(context.hasher));
    progress_.lost_slots =
        progress_.lost_slots | GetSlots(lost_keys) | (metadata.GetLostSlots() & slots);
    SourcePart& part = parts_.emplace_back(SourcePart{stored});
    if (stored.IsSalvaged() && manifest_.cluster_id == layout_.cluster_id) {
      CO_ASSIGN_OR_RETURN(const auto state, DecodeMigrationState(metadata.migration_state));
      part.salvaged_generations = state.generations;
    }
    co_return {};
  }

  bool ReplacesOnlyLostSlots(const SourcePart& part) const {
    return part.salvaged_generations && options_.replaces_keys && !options_.has_explicit_slots;
  }

  // Those of `slots` that may have later writes than a salvage, which it adds to the report. The
  // salvaged copy may be older than a migration out of its shard, and than one back into it.
  Task<Result<SlotSet>> FindSkippedSlots(const SourcePart& part, const ClusterLayout::Shard& shard,
                                         SlotSet slots) {
    if (!part.salvaged_generations) co_return SlotSet();
    CO_ASSIGN_OR_RETURN(const LocalPeer peer, OpenLocalPeer(cluster_, layout_.cluster_id));
    const auto fetch_slots = [&](MigrationRequest request) {
      return peer.network->Call<SlotSet>(shard.voters.front(), PeerService::kMigration,
                                         std::move(request), SlotRestorer::kSilenceTimeout);
    };
    SlotSet migrated_slots = SlotSet::All();
    SlotSet replaceable_slots = SlotSet::All();
    if (shard.id == ParsePartName(part.stored.name)) {
      CO_ASSIGN_OR_RETURN(migrated_slots,
                          co_await fetch_slots(MigratedSlotsRequest{*part.salvaged_generations}));
      if (ReplacesOnlyLostSlots(part)) {
        CO_ASSIGN_OR_RETURN(replaceable_slots, co_await fetch_slots(LostSlotsRequest{}));
      }
    }
    report_.skipped_slots = report_.skipped_slots | (slots & migrated_slots);
    report_.serving_slots = report_.serving_slots | (slots - migrated_slots - replaceable_slots);
    co_return slots&(migrated_slots | ~replaceable_slots);
  }

  Task<Result<SlotSet>> RestoreNextRun(ClusterLayout::Shard shard, SlotSet slots) {
    const SourcePart& part = *std::ranges::find_if(parts_, [&](const SourcePart& candidate) {
      return !(candidate.stored.slots & slots).empty();
    });
    slots = slots & part.stored.slots;
    CO_ASSIGN_OR_RETURN(OpenPart opened, co_await OpenStoredPart(part.stored));
    FileSet& files = opened.checkpoint.files;
    CO_ASSIGN_OR_RETURN(const SlotSet skipped_slots, co_await FindSkippedSlots(part, shard, slots));
    if (!skipped_slots.empty()) {
      progress_.bytes_total -= CountBytes(files, skipped_slots);
      co_return skipped_slots;
    }
    slots = SelectRestoreRun(slots, kTargetRunBytes, std::bind_front(CountBytes, std::cref(files)));
    files = SelectSlots(files, slots);
    const std::string scratch_directory =
        fmt::format("{}-{}", options_.scratch_directory, shard.id);
    scratch_directories_.insert(scratch_directory);
    const Status status = co_await ServeCheckpoint(part, opened, scratch_directory, shard, slots);
    const Status removed = co_await RemoveScratchDirectory(scratch_directory);
    CO_RETURN_IF_ERROR(status);
    // With a transient code, the committed slots would be restored again.
    if (!removed) co_return MakeError(ErrorCode::kIo, "{}", removed.error());
    co_return slots;
  }

  Task<Status> RemoveScratchDirectory(std::string directory) {
    const Status status = co_await RemoveCopyDirectory(runtime_, environment_.scheduler, directory);
    scratch_directories_.erase(directory);
    co_return status;
  }

  Task<Status> ServeCheckpoint(const SourcePart& part, const OpenPart& opened,
                               const std::string& scratch_directory,
                               const ClusterLayout::Shard& shard, const SlotSet& slots) {
    CO_ASSIGN_OR_RETURN(
        const auto scratch,
        co_await BackupPart::Open(environment_, scratch_directory, layout_.hash_seed));
    // A cluster below format level 5 refuses a restore.
    scratch->context().files.set_writes_salted_files(true);
    scratch->context().is_format_level_5_enabled = true;
    // They hold users' data, which must not outlast a process that is killed.
    scratch->files().UnlinkNewFiles();
    StorageContext& source = opened.part->context();
    CO_ASSIGN_OR_RETURN(CheckpointParts contents,
                        SplitCheckpoint(opened.checkpoint, source.hasher));
    CO_ASSIGN_OR_RETURN(contents, co_await archive::ConvertCheckpoint(source, std::move(contents),
                                                                      slots, scratch->context()));
    const SlotSet lost_slots = contents.metadata.GetLostSlots();
    // The primary would report damage in these files as a failure of its peer, which is retried.
    std::optional<Error> local_failure;
    scratch->context().report_failure = [&](const Error& error) { local_failure = error; };

    CO_ASSIGN_OR_RETURN(auto store, co_await scratch->OpenTransferStore(AssembleCheckpoint(
                                        std::move(contents), scratch->context().hasher)));
    CO_ASSIGN_OR_RETURN(const LocalPeer peer, OpenLocalPeer(cluster_, layout_.cluster_id));
    const TransferService transfers(std::move(store), *peer.network);
    const Status status =
        co_await restorer_.ImportSlots(*peer.network, shard,
                                       {{peer.address, slots, options_.replaces_keys},
                                        part.salvaged_generations,
                                        ReplacesOnlyLostSlots(part)},
                                       CountBytes(opened.checkpoint.files, slots), lost_slots);
    co_return local_failure && !status && (report_.unknown_slots & slots).empty()
        ? std::unexpected(*local_failure)
        : status;
  }

  const ClusterAccess& cluster_;
  Runtime& runtime_;
  BackupEnvironment environment_;
  RestoreOptions options_;
  BackupManifest manifest_;
  std::vector<SourcePart> parts_;  // Those that have some of options_.slots.
  ClusterLayout layout_;
  BackupProgress& progress_;
  SlotSet& restored_slots_;
  RestoreReport report_;
  SlotRestorer restorer_;
  std::set<std::string> scratch_directories_;
};

}  // namespace

Task<Status> RestoreBackup(const ClusterAccess& cluster, RestoreOptions options,
                           BackupProgress& progress, SlotSet& restored_slots,
                           RestoreReport* report) {
  RestoreRun run(cluster, std::move(options), progress, restored_slots);
  const Status status = co_await run.Run();
  if (report != nullptr) *report = run.report();
  co_return status;
}

}  // namespace pinkv
