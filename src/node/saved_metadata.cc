#include "node/saved_metadata.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "base/serialization.h"

namespace pinkv {
namespace {

constexpr uint32_t kSavedMetadataFormatVersion = 1;
constexpr Duration kSaveInterval = 500ms;
constexpr size_t kRecordsPerYield = 8;

template <typename Id, typename Record>
Task<> EncodeRecords(Runtime& runtime, const std::map<Id, Versioned<Record>>& records,
                     std::vector<MetadataEntry>& entries) {
  for (const auto& [id, entry] : records) {
    entries.push_back({GetRecordKey(entry.record), EncodeRecord(entry.record), entry.revision});
    if (entries.size() % kRecordsPerYield == 0) co_await runtime.Yield();
  }
}

Revision FindLastConfigurationChange(const ClusterView& view) {
  Revision revision = view.cluster_revision;
  const auto visit_records = [&](const auto& records) {
    for (const auto& [id, entry] : records) revision = std::max(revision, entry.revision);
  };
  visit_records(view.nodes);
  visit_records(view.shards);
  visit_records(view.placements);
  visit_records(view.routes);
  return revision;
}

}  // namespace

SavedMetadata::SavedMetadata(Runtime& runtime, std::string data_directory)
    : runtime_(runtime),
      file_(runtime, std::move(data_directory), "metadata", kSavedMetadataFormatVersion) {}

Task<Result<std::vector<MetadataEntry>>> SavedMetadata::Load() {
  using Entries = std::vector<MetadataEntry>;
  const auto bytes = co_await file_.Read();
  if (bytes && !*bytes) co_return Entries();
  Result<Entries> entries = bytes ? Decode<Entries>(**bytes) : std::unexpected(bytes.error());
  if (!entries && IsStorageFailure(entries.error().code) &&
      entries.error().code != ErrorCode::kResourceExhausted) {
    LogWarning("ignoring the saved copy of etcd's records: {}", entries.error());
    co_return Entries();
  }
  CO_RETURN_IF_ERROR(entries);
  ClusterView view;
  view.ApplyChanges(*entries);
  RememberRevisions(view);
  co_return entries;
}

Status SavedMetadata::CheckNoRollback(const ClusterView& view) {
  if (!rollback_status_ || !view.cluster) return rollback_status_;
  const uint32_t recovery_count = view.cluster->recovery_count;
  const auto stale_shard = std::ranges::find_if(view.shards, [&](const auto& entry) {
    const auto seen = shard_revisions_.find(entry.first);
    return seen != shard_revisions_.end() && entry.second.revision < seen->second;
  });
  if (std::pair(recovery_count, view.revision) < std::pair(recovery_count_, revision_)) {
    rollback_status_ = MakeError(ErrorCode::kInternal,
                                 "etcd has lost writes: it is at revision {} of recovery {}, but "
                                 "this node has seen revision {} "
                                 "of recovery {}; stop all nodes and use `pinkv recover-etcd`",
                                 view.revision, recovery_count, revision_, recovery_count_);
  } else if (recovery_count == recovery_count_ && stale_shard != view.shards.end()) {
    const auto& [id, shard] = *stale_shard;
    rollback_status_ =
        MakeError(ErrorCode::kInternal,
                  "etcd has lost writes: its record of shard {} has revision {}, but "
                  "this node has seen revision {}; stop all nodes and use `pinkv "
                  "recover-etcd`",
                  id, shard.revision, shard_revisions_.at(id));
  } else if (has_accepted_view_ && recovery_count != recovery_count_) {
    rollback_status_ =
        MakeError(ErrorCode::kConflict, "`pinkv recover-etcd` has run; restart this node");
  }
  has_accepted_view_ = true;
  RememberRevisions(view);
  return rollback_status_;
}

Status SavedMetadata::CheckRecoverySource(const ClusterRecord& cluster,
                                          std::string_view node_name) const {
  const RecoverySource& source = cluster.recovery_source;
  const bool is_known_recovery = cluster.recovery_count == recovery_count_ &&
                                 (recovery_id_ == 0 || recovery_id_ == source.recovery_id);
  if (source.recovery_id == 0 || is_known_recovery ||
      std::ranges::count(source.missing_nodes, node_name) > 0 ||
      std::pair(recovery_count_, revision_) <=
          std::pair(cluster.recovery_count - 1, source.revision)) {
    return {};
  }
  return MakeError(
      ErrorCode::kConflict,
      "`pinkv recover-etcd` used outdated exports: they end at revision {} of recovery "
      "{}, but this node has seen revision {} of recovery {}; stop all nodes, export "
      "each of them again, and repeat the recovery",
      source.revision, cluster.recovery_count - 1, revision_, recovery_count_);
}

void SavedMetadata::RememberRevisions(const ClusterView& view) {
  recovery_id_ = view.cluster ? view.cluster->recovery_source.recovery_id : 0;
  recovery_count_ = view.cluster ? view.cluster->recovery_count : 0;
  revision_ = view.revision;
  for (const auto& [id, shard] : view.shards) shard_revisions_[id] = shard.revision;
}

Task<> SavedMetadata::SaveChanges(ClusterViewCache& cluster) {
  Revision saved_revision = 0;
  while (true) {
    const auto view = cluster.view();
    const Revision revision = FindLastConfigurationChange(*view);
    if (!view->cluster || revision == saved_revision) {
      co_await cluster.changed().Wait();
      continue;
    }
    std::vector<MetadataEntry> entries = {
        {GetRecordKey(*view->cluster), EncodeRecord(*view->cluster), view->cluster_revision}};
    co_await EncodeRecords(runtime_, view->nodes, entries);
    co_await EncodeRecords(runtime_, view->shards, entries);
    co_await EncodeRecords(runtime_, view->placements, entries);
    co_await EncodeRecords(runtime_, view->routes, entries);
    if (const Status status = co_await file_.Write(Encode(entries))) {
      saved_revision = revision;
    } else {
      LogWarning("cannot save a copy of etcd's records: {}", status.error());
    }
    co_await runtime_.Sleep(kSaveInterval);
  }
}

}  // namespace pinkv
