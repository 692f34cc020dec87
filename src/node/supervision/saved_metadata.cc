#include "node/supervision/saved_metadata.h"

#include <algorithm>
#include <utility>

#include "base/encoding.h"
#include "base/logging.h"
#include "base/serialization.h"
#include "cluster/membership/shard_metadata.h"
#include "cluster/metadata/view_records.h"
#include "cluster/placement/export_selection.h"

namespace pinkv {
namespace {

constexpr uint32_t kSavedMetadataFormatVersion = 1;
constexpr Duration kSaveInterval = 500ms;
constexpr size_t kStateFileHeaderBytes = 20;
constexpr size_t kMaxLengthPrefixBytes = 10;
// Replacing the file needs free space. So the records take its first third, and the padding is a
// reserve, which a node with a full disk overwrites with a nested state file.
constexpr uint64_t kFileSizeFactor = 3;

uint64_t GetReserveOffset(std::string_view records) {
  return AlignUp(kStateFileHeaderBytes + kMaxLengthPrefixBytes + records.size(), kBlockSize);
}

std::string_view ReadUnverifiedContent(std::string_view state_file) {
  ByteReader reader(state_file);
  reader.ReadBytes(kStateFileHeaderBytes);
  return reader.ReadLengthPrefixed();
}

// Returns the records in the reserve or, if that write was torn, those before it.
Task<Result<std::optional<std::string>>> ReadReserve(FileSystem& file_system, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await file_system.OpenFile(path, OpenMode::kReadOnly));
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file->Read(0, file->size()));
  const size_t offset = bytes.size() / kFileSizeFactor;
  for (const auto& [part, padded_size] :
       {std::pair(bytes.view().substr(offset), bytes.size() - offset),
        std::pair(bytes.view().substr(0, offset), bytes.size())}) {
    const std::string_view records = ReadUnverifiedContent(part);
    const Buffer expected = EncodeStateFile(kSavedMetadataFormatVersion, records, padded_size);
    if (!records.empty() && expected.view().starts_with(part)) co_return std::string(records);
  }
  co_return MakeError(ErrorCode::kCorruption, "{}: checksum mismatch", path);
}

Task<Status> WriteReserve(FileSystem& file_system, std::string path, std::string records) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await file_system.OpenFile(path, OpenMode::kExisting));
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file->Read(0, file->size()));
  const uint64_t offset = GetReserveOffset(ReadUnverifiedContent(bytes.view()));
  if (bytes.size() != kFileSizeFactor * offset ||
      GetReserveOffset(records) > bytes.size() - offset) {
    co_return MakeError(ErrorCode::kNoSpace, "the disk is full, and {} has no reserve for {} bytes",
                        path, records.size());
  }
  co_return co_await file->Write(
      offset, EncodeStateFile(kSavedMetadataFormatVersion, records, bytes.size() - offset),
      WriteMode::kDurable);
}

// Other writes, or `etcdutl snapshot restore --bump-revision`, can carry a restored etcd past the
// revision of `seen`. Its records keep their own revisions.
std::optional<std::string> FindOlderRecord(const ClusterView& view, const ClusterView& seen) {
  std::optional<std::string> evidence;
  const auto compare_records = [&](std::string_view kind, auto records) {
    for (const auto& [id, earlier] : seen.*records) {
      const auto entry = (view.*records).find(id);
      if (entry == (view.*records).end() || entry->second.revision >= earlier.revision) continue;
      evidence = fmt::format("its {} {} has revision {}, but this node has seen revision {}", kind,
                             id, entry->second.revision, earlier.revision);
    }
  };
  compare_records("record of node", &ClusterView::nodes);
  compare_records("placement of shard", &ClusterView::placements);
  compare_records("route of shard", &ClusterView::routes);
  compare_records("record of shard", &ClusterView::shards);
  if (evidence) return evidence;
  if (view.cluster_revision < seen.cluster_revision) {
    return fmt::format("its cluster record has revision {}, but this node has seen revision {}",
                       view.cluster_revision, seen.cluster_revision);
  }
  for (const auto& [id, earlier] : seen.shards) {
    const auto shard = view.shards.find(id);
    if (shard == view.shards.end()) {
      if (!view.IsShardRemoved(id)) return fmt::format("it has no record of shard {}", id);
    } else if (shard->second.record.reserved_epoch < earlier.record.reserved_epoch) {
      return fmt::format("shard {} has reserved epoch {}, but this node has seen epoch {}", id,
                         shard->second.record.reserved_epoch, earlier.record.reserved_epoch);
    }
  }
  return std::nullopt;
}

std::optional<std::string> FindRollback(const ClusterView& view, const ClusterView& seen_view) {
  if (IsLaterRecovery(view, seen_view)) return std::nullopt;
  const RecordVersion current = GetRecordVersion(view);
  const RecordVersion seen = GetRecordVersion(seen_view);
  if (std::pair(current.recovery_count, current.revision) <
      std::pair(seen.recovery_count, seen.revision)) {
    return fmt::format(
        "it is at revision {} of recovery {}, but this node has seen revision {} of recovery {}",
        current.revision, current.recovery_count, seen.revision, seen.recovery_count);
  }
  if (current.recovery_count != seen.recovery_count) return std::nullopt;
  return FindOlderRecord(view, seen_view);
}

// A deposed etcd leader can list old records, but cannot commit the barrier.
Task<Result<MetadataSnapshot>> ListAfterBarrier(MetadataStore& metadata) {
  CO_ASSIGN_OR_RETURN(const Revision revision, co_await metadata.Commit(MakeReadBarrier()));
  CO_ASSIGN_OR_RETURN(MetadataSnapshot snapshot,
                      co_await metadata.List(std::string(kMetadataPrefix)));
  if (snapshot.revision >= revision) co_return snapshot;
  co_return MakeError(ErrorCode::kUnavailable, "etcd listed revision {} after revision {}",
                      snapshot.revision, revision);
}

}  // namespace

SavedMetadata::SavedMetadata(Runtime& runtime, std::string data_directory)
    : runtime_(runtime),
      path_(data_directory + "/metadata"),
      file_(runtime, std::move(data_directory), "metadata", kSavedMetadataFormatVersion) {}

Task<Result<std::vector<MetadataEntry>>> SavedMetadata::Load() {
  using Entries = std::vector<MetadataEntry>;
  auto bytes = co_await file_.Read();
  if (!bytes && bytes.error().code == ErrorCode::kCorruption) {
    bytes = co_await ReadReserve(runtime_.file_system(), path_);
  }
  if (bytes && !*bytes) co_return Entries();
  Result<Entries> entries = bytes ? Decode<Entries>(**bytes) : std::unexpected(bytes.error());
  if (!entries && IsStorageFailure(entries.error().code) &&
      entries.error().code != ErrorCode::kResourceExhausted) {
    LogWarning("ignoring the saved copy of etcd's records: {}", entries.error());
    co_return Entries();
  }
  CO_RETURN_IF_ERROR(entries);
  auto view = std::make_shared<ClusterView>();
  view->ApplyChanges(*entries);
  seen_ = std::move(view);
  co_return entries;
}

Task<Result<MetadataSnapshot>> SavedMetadata::ListRecords(MetadataStore& metadata) const {
  CO_ASSIGN_OR_RETURN(MetadataSnapshot snapshot,
                      co_await metadata.List(std::string(kMetadataPrefix)));
  if (snapshot.revision >= seen_->revision) co_return snapshot;
  co_return co_await ListAfterBarrier(metadata);
}

Status SavedMetadata::AcceptBorrowedView(std::shared_ptr<const ClusterView> view) {
  if (const std::optional<std::string> evidence = FindOlderRecord(*view, *seen_)) {
    return MakeError(ErrorCode::kConflict, "another node follows an etcd that has lost writes: {}",
                     *evidence);
  }
  seen_ = std::move(view);
  return {};
}

Status SavedMetadata::CheckNoRollback(std::shared_ptr<const ClusterView> view) {
  if (!rollback_status_ || !view->cluster) return rollback_status_;
  const std::optional<std::string> evidence = FindRollback(*view, *seen_);
  if (has_accepted_view_ &&
      (GetRecordVersion(*view).recovery_count > GetRecordVersion(*seen_).recovery_count ||
       IsLaterRecovery(*view, *seen_))) {
    rollback_status_ =
        MakeError(ErrorCode::kConflict, "`pinkv recover-etcd` has run; restart this node");
  }
  if (evidence) {
    rollback_status_ = MakeError(
        ErrorCode::kInternal,
        "etcd has lost writes: {}; stop all nodes and use `pinkv recover-etcd`", *evidence);
  }
  has_accepted_view_ = true;
  if (rollback_status_) seen_ = std::move(view);
  return rollback_status_;
}

Task<Status> SavedMetadata::ReportRollback(MetadataStore& metadata, std::string node_name) const {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
  const auto seen = seen_;
  CO_ASSIGN_OR_RETURN(const MetadataSnapshot snapshot, co_await ListAfterBarrier(metadata));
  ClusterView view{.revision = snapshot.revision};
  view.ApplyChanges(snapshot.entries);
  if (view.rollback_report || !view.cluster || !seen->cluster ||
      view.cluster->cluster_id != seen->cluster->cluster_id) {
    co_return {};
  }
  const RecordVersion current = GetRecordVersion(view);
  const RecordVersion earlier = GetRecordVersion(*seen);
  // A node without evidence exits at the report, so all that have seen the same records must agree.
  // The revision of a view does not qualify: only a listing counts the writes of other programs.
  const std::optional<std::string> evidence = current.recovery_count == earlier.recovery_count
                                                  ? FindOlderRecord(view, *seen)
                                                  : FindRollback(view, *seen);
  // The revisions of two recoveries with the same count are not comparable.
  if (!evidence || (current.recovery_count == earlier.recovery_count &&
                    current.recovery_id != earlier.recovery_id)) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await metadata.Commit(
      {.conditions = {{GetRecordKey(*view.cluster), view.cluster_revision}},
       .writes = {{std::string(kRollbackReportKey),
                   fmt::format("node {} reports: {}", node_name, *evidence)}}}));
  co_return {};
}

Status SavedMetadata::CheckRecoverySource(const ClusterRecord& cluster,
                                          std::string_view node_name) const {
  return pinkv::CheckRecoverySource(cluster, node_name, GetRecordVersion(*seen_));
}

Task<> SavedMetadata::SaveChanges(ClusterViewCache& cluster) {
  Revision saved_revision = 0;
  while (true) {
    const auto view = cluster.view();
    const Revision revision = FindNewestRecord(*view).revision;
    if (!view->cluster || revision == saved_revision) {
      co_await cluster.changed().Wait();
      continue;
    }
    std::string records = Encode(co_await EncodeViewRecords(runtime_, *view));
    Status status = co_await file_.Write(records, kFileSizeFactor * GetReserveOffset(records));
    if (!status && status.error().code == ErrorCode::kNoSpace) {
      status = co_await WriteReserve(runtime_.file_system(), path_, std::move(records));
    }
    if (status) {
      saved_revision = revision;
    } else {
      LogWarning("cannot save a copy of etcd's records: {}", status.error());
    }
    co_await runtime_.Sleep(kSaveInterval);
  }
}

}  // namespace pinkv
