#include "streaming/archive/snapshot_upload.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/transfer/file_source.h"
#include "storage/log/repair_source.h"
#include "storage/store/manifest.h"
#include "storage/store/source_rules.h"
#include "streaming/archive/catalog.h"
#include "streaming/archive/file_objects.h"
#include "streaming/archive/lost_keys.h"

namespace pinkv::archive {
namespace {

class SnapshotUpload {
 public:
  SnapshotUpload(Archive& archive, Store& store, SnapshotOptions options,
                 TransferProgress& progress)
      : archive_(archive),
        runtime_(archive.runtime()),
        store_(MakeTransferStore(store)),
        options_(options),
        progress_(progress) {}

  Task<Result<UploadedSnapshot>> Run() {
    CO_RETURN_IF_ERROR(co_await LoadReusableObjects());
    const CheckpointLeaseRequest lease{.id = LeaseId{archive_.root().archive_id},
                                       .holder = "archive",
                                       .slots = SlotSet::All(),
                                       .minimum_cut = options_.minimum_cut,
                                       .replaces_existing = true};
    const auto report_queueing = [this](const Error& error) {
      progress_.is_queued = true;
      progress_.queue_reason = error.message;
    };
    CO_ASSIGN_OR_RETURN(source_, co_await transfer::OpenCheckpointSource(
                                     *store_, lease, /*is_repair=*/false, report_queueing));
    progress_.is_queued = false;
    {
      const absl::Cleanup release_lease = [this] { source_->Finish(/*is_abandoned=*/true); };
      const transfer::Offer offer = source_->BuildOffer();
      CO_RETURN_IF_ERROR(co_await Race(runtime_, UploadFiles(offer),
                                       Race(runtime_, source_->WaitUntilInvalid(), RenewLease())));
    }
    runtime_.ReachProbe("archive.files_uploaded");
    CO_RETURN_IF_ERROR(co_await AppendToSeries(archive_, GetSnapshotDirectory(options_.shard),
                                               sequence_, Encode(header_), Encode(body_)));
    runtime_.ReachProbe("archive.snapshot_written");
    co_return UploadedSnapshot{sequence_, std::move(header_)};
  }

 private:
  // A listing confirms each reused object, so that a deleted one breaks no later snapshot.
  Task<Status> LoadReusableObjects() {
    const ShardId shard = options_.shard;
    CO_ASSIGN_OR_RETURN(const auto sequences,
                        co_await archive_.ListNumbers(GetSnapshotDirectory(shard)));
    std::vector<Error> errors;  // An unreadable backup cannot be restored.
    CO_ASSIGN_OR_RETURN(const auto backups, co_await LoadBackups(archive_, errors));
    sequence_ = FindNextSnapshotSequence(backups, shard, sequences.empty() ? 0 : sequences.back());
    std::set<uint64_t> directories = {sequence_};
    if (!sequences.empty()) {
      Result<Snapshot> previous = co_await ReadSnapshot(archive_, shard, sequences.back());
      if (!previous && previous.error().code != ErrorCode::kDataLoss) CO_RETURN_IF_ERROR(previous);
      for (ArchivedFile& file : std::move(previous).value_or(Snapshot{}).body.files) {
        directories.insert(file.sequence);
        previous_files_.emplace(file.source_checksum, std::move(file));
      }
    }
    const std::vector<uint64_t> listed(directories.begin(), directories.end());
    const auto list_directory = [&](size_t index) -> Task<Status> {
      const std::string directory = GetFileSubdirectory(shard, listed[index]);
      CO_ASSIGN_OR_RETURN(const auto children, co_await archive_.ListChildren(directory));
      for (const std::string& child : children) existing_names_.insert(directory + child);
      co_return {};
    };
    co_return co_await RunConcurrently(runtime_, listed.size(), kSmallRequestConcurrency,
                                       list_directory);
  }

  // The lease counts as stalled while the object store fails. Returns only an error.
  Task<Status> RenewLease() {
    while (true) {
      co_await runtime_.Sleep(transfer::kHeartbeatInterval);
      if (!archive_.transient_failure()) CO_RETURN_IF_ERROR(source_->RecordProgress());
    }
  }

  // Without the sections of the slots that the shard does not own.
  Task<Result<FileSetEntry>> GetOwnedSections(size_t index) {
    CO_ASSIGN_OR_RETURN(FileSetEntry entry, co_await source_->GetFile(index));
    entry.dropped_slots = entry.dropped_slots | ~header_.slots;
    co_return entry;
  }

  Task<Status> UploadFiles(const transfer::Offer& offer) {
    CO_ASSIGN_OR_RETURN(const CheckpointMetadata metadata,
                        ReadCheckpointMetadata({.metadata = offer.metadata}));
    header_ = {.cut = metadata.cut.position,
               .time = metadata.logged_time,
               .slots = metadata.owned_slots,
               .source = options_.source,
               .lost_slots = metadata.GetLostSlots() & metadata.owned_slots};
    // A continuous archive needs the snapshot. Its restore reports such slots as lost.
    if (archive_.root().kind != ArchiveKind::kContinuous) {
      CO_RETURN_IF_ERROR(CheckBackupIsLoaded(metadata.sources, header_.slots));
    }
    body_.metadata = offer.metadata;
    CO_RETURN_IF_ERROR(co_await CheckLosses(offer));

    progress_.bytes_done = 0;
    std::vector<std::optional<ArchivedFile>> files(offer.files.size());
    std::vector<size_t> missing_indexes;
    for (size_t index = 0; index < files.size(); ++index) {
      CO_ASSIGN_OR_RETURN(const FileSetEntry entry, co_await GetOwnedSections(index));
      CountSections(entry);
      files[index] = FindReusableFile(entry);
      if (files[index]) progress_.bytes_done += CountLiveBytes(entry);
      if (files[index] || !HasLiveSection(entry)) {
        CO_RETURN_IF_ERROR(source_->ReleaseFile(index));
      } else {
        missing_indexes.push_back(index);
      }
      if (runtime_.IsTimeSliceOver()) co_await runtime_.Yield();
    }
    progress_.bytes_total = header_.size_bytes;

    const FileUpload upload{options_.shard, sequence_, existing_names_,
                            std::bind_front(&SnapshotUpload::CountPart, this),
                            std::bind_front(&SnapshotUpload::HandleReadError, this)};
    const auto upload_file = [&](size_t position) -> Task<Status> {
      const size_t index = missing_indexes[position];
      CO_ASSIGN_OR_RETURN(FileSetEntry entry, co_await GetOwnedSections(index));
      CO_ASSIGN_OR_RETURN(files[index], co_await UploadFile(archive_, store_->context().files,
                                                            std::move(entry), upload));
      runtime_.ReachProbe("archive.file_uploaded");
      co_return source_->ReleaseFile(index);
    };
    CO_RETURN_IF_ERROR(co_await RunConcurrently(runtime_, missing_indexes.size(),
                                                kConcurrentFileCount, upload_file));
    for (std::optional<ArchivedFile>& file : files) {
      if (file) body_.files.push_back(std::move(*file));
    }
    co_return {};
  }

  // A restore makes a loss marker permanent, so no other copy may have what it stands for.
  Task<Status> CheckLosses(const transfer::Offer& offer) {
    Checkpoint checkpoint{offer.cut_address, offer.metadata, {}};
    for (size_t index = 0; index < offer.files.size(); ++index) {
      CO_ASSIGN_OR_RETURN(checkpoint.files.emplace_back(), co_await GetOwnedSections(index));
    }
    if (RepairSource* repair = store_->context().repair) {
      CO_RETURN_IF_ERROR(co_await repair->CheckLossesAreConfirmed(header_.slots));
      if (repair->HasReportedDamage(checkpoint.files)) {
        co_return MakeError(ErrorCode::kUnavailable, "the source is repairing a damaged file");
      }
    }
    if (!options_.finds_lost_keys) co_return {};
    CO_ASSIGN_OR_RETURN(
        const LostKeys keys,
        co_await FindLostKeys(store_->context(), std::move(checkpoint), header_.slots));
    header_.lost_slots = header_.lost_slots | GetSlots(keys);
    co_return {};
  }

  void CountSections(const FileSetEntry& entry) {
    for (const Section& section : entry.file->sections()) {
      if (entry.dropped_slots.Contains(section.slot)) continue;
      body_.slot_bytes[section.slot] += section.size;
      header_.size_bytes += section.size;
    }
  }

  std::optional<ArchivedFile> FindReusableFile(const FileSetEntry& entry) const {
    const auto previous = previous_files_.find(entry.file->checksum());
    if (previous == previous_files_.end() || !HasLiveSection(entry)) return std::nullopt;
    ArchivedFile file = previous->second;
    const SlotSet slots = GetLiveSlots(entry);
    if (!(slots - file.slots).empty() || !HasAllObjects(existing_names_, options_.shard, file)) {
      return std::nullopt;
    }
    file.slots = slots;
    file.tag = entry.tag;
    return file;
  }

  void CountPart(uint64_t byte_count, bool is_uploaded) {
    progress_.bytes_done += byte_count;
    if (!is_uploaded) return;
    progress_.bytes_received += byte_count;
    source_->RecordSentBytes(byte_count);
  }

  Error HandleReadError(const FileRef& file, Error error) {
    error = source_->HandleReadError(file, std::move(error));
    store_->ReportIfLocalFailure(error);
    return error;
  }

  Archive& archive_;
  Runtime& runtime_;
  const std::unique_ptr<TransferStore> store_;
  const SnapshotOptions options_;
  TransferProgress& progress_;
  uint64_t sequence_ = 0;
  std::map<uint64_t, ArchivedFile> previous_files_;  // By their source checksum.
  std::set<std::string> existing_names_;
  std::unique_ptr<transfer::FileSource> source_;
  SnapshotHeader header_;
  SnapshotBody body_;
};

}  // namespace

Task<Result<UploadedSnapshot>> UploadSnapshot(Archive& archive, Store& store,
                                              SnapshotOptions options, TransferProgress& progress) {
  SnapshotUpload upload(archive, store, options, progress);
  co_return co_await upload.Run();
}

Task<Result<Snapshot>> ReadSnapshot(Archive& archive, ShardId shard, uint64_t sequence) {
  const std::string name = GetSnapshotName(shard, sequence);
  CO_ASSIGN_OR_RETURN(const ObjectContent object, co_await archive.ReadObject(name));
  Snapshot snapshot;
  CO_ASSIGN_OR_RETURN(snapshot.header, archive.DecodeSection<SnapshotHeader>(name, object.header));
  CO_ASSIGN_OR_RETURN(snapshot.body, archive.DecodeSection<SnapshotBody>(name, object.body));
  co_return snapshot;
}

Task<Status> AppendToSeries(Archive& archive, std::string directory, uint64_t sequence,
                            std::string_view header, std::string_view body) {
  const std::string name = directory + FormatNumber(sequence);
  const Status status = co_await archive.WriteObject(name, header, body);
  if (!status && status.error().code != ErrorCode::kAlreadyExists) co_return status;
  CO_ASSIGN_OR_RETURN(const auto sequences, co_await archive.ListNumbers(std::move(directory)));
  if (status && !sequences.empty() && sequences.back() == sequence) co_return {};
  co_return archive.DescribeFailure(name, {ErrorCode::kConflict, "another writer has preceded it"});
}

}  // namespace pinkv::archive
