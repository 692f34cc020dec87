#include "node/supervision/fenced_metadata.h"

#include <utility>

#include "cluster/metadata/record_access.h"
#include "cluster/metadata/view_records.h"

namespace pinkv {
namespace {

class FencedMetadata final : public MetadataStore {
 public:
  FencedMetadata(std::unique_ptr<MetadataStore> metadata, const MetadataFence& fence)
      : metadata_(std::move(metadata)), fence_(fence) {}

  Task<Result<MetadataEntry>> Get(std::string key) override {
    CO_ASSIGN_OR_RETURN(MetadataEntry entry, co_await metadata_->Get(key));
    if (key == kKeyPrefix<ClusterRecord>) co_return entry;
    // The watch that closes the fence may be late. A copy acts on these two kinds of record.
    if (key.starts_with(kKeyPrefix<ShardRecord>) || key.starts_with(kKeyPrefix<PlacementRecord>)) {
      CO_RETURN_IF_ERROR(co_await ConfirmClusterId());
    }
    CO_RETURN_IF_ERROR(CheckFence());
    co_return entry;
  }

  Task<Result<MetadataSnapshot>> List(std::string prefix) override {
    return metadata_->List(std::move(prefix));
  }

  Task<Result<Revision>> Commit(MetadataTransaction transaction) override {
    CO_RETURN_IF_ERROR(CheckFence());
    if (fence_.cluster_id == 0) co_return co_await metadata_->Commit(std::move(transaction));
    if (cluster_value_.empty()) CO_RETURN_IF_ERROR(co_await ConfirmClusterId());
    // An epoch that is reserved in a restored etcd deposes the primary, and cannot be activated.
    MetadataEntry seen = FindNewestRecord(*fence_.view.Get());
    const bool is_full = transaction.conditions.size() >= MetadataTransaction::kMaxOperations;
    if (is_full) {
      CO_ASSIGN_OR_RETURN(const MetadataEntry stored, co_await FetchSuccessor(seen));
      CO_RETURN_IF_ERROR(CheckNotOlder(stored, seen));
    }
    while (true) {
      CO_RETURN_IF_ERROR(CheckFence());
      transaction.required_entry.emplace(kKeyPrefix<ClusterRecord>, cluster_value_);
      if (!is_full) transaction.minimum_revision = {seen.key, seen.revision};
      Result<Revision> revision = co_await metadata_->Commit(transaction);
      if (revision || revision.error().code != ErrorCode::kConflict) co_return revision;
      const Result<MetadataEntry> stored = co_await FetchSuccessor(seen);
      if (!stored || !co_await ConfirmClusterId()) co_return revision;
      CO_RETURN_IF_ERROR(CheckNotOlder(*stored, seen));
      // The cause may be another field of the cluster record, such as the time of a backup.
      if (stored->key == seen.key && cluster_value_ == transaction.required_entry->second) {
        co_return revision;
      }
      seen.key = stored->key;
    }
  }

  Task<Error> Watch(std::string prefix, Revision revision,
                    std::function<void(std::vector<MetadataEntry>)> deliver) override {
    return metadata_->Watch(std::move(prefix), revision, std::move(deliver));
  }

  Task<Result<std::vector<std::string>>> ListAlarms() override { return metadata_->ListAlarms(); }
  Task<Result<int64_t>> FetchLogSurplus() override { return metadata_->FetchLogSurplus(); }
  bool has_unconfirmed_commit() const override { return metadata_->has_unconfirmed_commit(); }

 private:
  Status CheckFence() const {
    if (!fence_.is_closed) return {};
    if (fence_.cluster_id == 0) {
      return MakeError(ErrorCode::kUnavailable, "this node has not accepted etcd's records yet");
    }
    return MakeError(ErrorCode::kUnavailable,
                     "etcd does not hold the current records of cluster {}",
                     fence_.cluster_id.load());
  }

  // The current version of `seen`, or the cluster record if it is deleted: the removal of a shard
  // rewrites that record in the same transaction.
  Task<Result<MetadataEntry>> FetchSuccessor(MetadataEntry seen) {
    CO_ASSIGN_OR_RETURN(MetadataEntry stored, co_await metadata_->Get(seen.key));
    if (stored.value) co_return stored;
    co_return co_await metadata_->Get(std::string(kKeyPrefix<ClusterRecord>));
  }

  static Status CheckNotOlder(const MetadataEntry& stored, const MetadataEntry& seen) {
    if (stored.revision >= seen.revision) return {};
    return MakeError(ErrorCode::kUnavailable,
                     "etcd lacks revision {} of key {:?}, which this node has seen", seen.revision,
                     seen.key);
  }

  Task<Status> ConfirmClusterId() {
    const uint64_t expected_id = fence_.cluster_id;
    if (expected_id == 0) co_return {};
    CO_ASSIGN_OR_RETURN(const MetadataEntry entry,
                        co_await metadata_->Get(std::string(kKeyPrefix<ClusterRecord>)));
    if (entry.value) {
      CO_ASSIGN_OR_RETURN(const auto cluster, DecodeRecord<ClusterRecord>(entry.key, *entry.value));
      if (cluster.cluster_id == expected_id) {
        cluster_value_ = *entry.value;
        co_return {};
      }
    }
    co_return MakeError(ErrorCode::kUnavailable, "etcd no longer holds cluster {}", expected_id);
  }

  const std::unique_ptr<MetadataStore> metadata_;
  const MetadataFence& fence_;
  std::string cluster_value_;  // The cluster record that was last confirmed, if any.
};

}  // namespace

std::unique_ptr<MetadataStore> CreateFencedMetadata(std::unique_ptr<MetadataStore> metadata,
                                                    const MetadataFence& fence) {
  return std::make_unique<FencedMetadata>(std::move(metadata), fence);
}

}  // namespace pinkv
