// A node's cached, possibly stale copy of the records in etcd.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cluster/metadata/record_access.h"
#include "runtime/async/synchronization.h"

namespace pinkv {

// `pinkv recover-etcd` skips the unknown shard ids by removing one that is at least this. It is far
// more than the shards that are added while all exported nodes are down.
inline constexpr uint32_t kShardIdGap = 1'000'000;

// When this node first saw an operation, or, once that has finished, its final state. The times in
// an OperationRecord are from another machine's wall clock, so durations start here instead.
struct OperationObservation {
  MonotonicTime time;
  bool is_finished = false;
  bool is_from_first_view = false;  // The operation may then be much older than `time`.
};

// Written by a node that has seen records which etcd has lost. Its value is the evidence, as text.
inline constexpr std::string_view kRollbackReportKey = "/pinkv/rollback-report";

// Immutable once published, so event loops share it.
struct ClusterView {
  Revision revision = 0;  // 0 until the first listing.
  std::optional<ClusterRecord> cluster;
  Revision cluster_revision = 0;
  std::map<std::string, Versioned<NodeRecord>> nodes;
  std::map<ShardId, Versioned<ShardRecord>> shards;
  std::map<ShardId, Versioned<PlacementRecord>> placements;
  std::map<ShardId, Versioned<RoutingRecord>> routes;
  std::map<ShardId, Versioned<RecoveryRecord>> recoveries;
  std::map<OperationId, Versioned<OperationRecord>> operations;
  std::map<OperationId, OperationObservation> operation_observations;  // Set by WatchCluster.
  Versioned<OperationCounterRecord> operation_counter;
  std::optional<std::string> rollback_report;
  // Derived from `routes` and indexed by slot. Views share it until a route changes.
  std::shared_ptr<const std::vector<std::optional<ShardId>>> slot_owners;

  // Constant time.
  std::optional<ShardId> FindSlotOwner(SlotId slot) const {
    return slot_owners ? (*slot_owners)[slot.value] : std::nullopt;
  }

  // False if the node is not registered.
  bool HasNodeFlag(const std::string& name, bool NodeRecord::* flag) const {
    const auto node = nodes.find(name);
    return node != nodes.end() && node->second.record.*flag;
  }

  bool IsShardRemoved(ShardId shard) const {
    return cluster && std::ranges::any_of(cluster->removed_shards, [&](ShardId removed) {
             return removed == shard ||
                    (removed.value >= kShardIdGap && removed > shard && !shards.contains(shard) &&
                     !placements.contains(shard) && !routes.contains(shard));
           });
  }

  // The gate for every format and message of level 5. It opens once etcd records that every node
  // has that level, and no older node can start after that.
  bool IsFormatLevel5Enabled() const {
    return cluster && cluster->min_format_level >= kVersion05FormatLevel;
  }
  // The same for level 6.
  bool IsFormatLevel6Enabled() const {
    return cluster && cluster->min_format_level >= kVersion06FormatLevel;
  }
  // Fails unless every node that has a copy, or may get one, has at least `format_level`. The error
  // names the other nodes and the remedy.
  Status CheckFormatLevel(uint32_t format_level) const;

  // The time since the operation's observation, or 0 if it has none.
  Duration GetObservedAge(OperationId id, MonotonicTime now) const;

  // Applies writes and deletions in order. A value that cannot be decoded is logged and skipped.
  void ApplyChanges(std::span<const MetadataEntry> entries);
  // Call it after modifying `routes` directly.
  void RebuildSlotOwners();
};

// The newest view on one event loop.
class ClusterViewCache {
 public:
  explicit ClusterViewCache(Executor& executor) : changed_(executor) {}

  // Never null. Copy the pointer to use the view across a suspension.
  const std::shared_ptr<const ClusterView>& view() const { return view_; }
  Notifier& changed() { return changed_; }

  void Update(std::shared_ptr<const ClusterView> view) {
    view_ = std::move(view);
    changed_.NotifyAll();
  }

 private:
  std::shared_ptr<const ClusterView> view_ = std::make_shared<ClusterView>();
  Notifier changed_;
};

// Linearizable. It lists every record, so it is for rare decisions.
Task<Result<ClusterView>> FetchClusterView(MetadataStore& metadata);

// Lists and watches the records, and calls `publish` with each new view. Never returns.
Task<> WatchCluster(Runtime& runtime, MetadataStore& metadata,
                    std::function<void(std::shared_ptr<const ClusterView>)> publish);

}  // namespace pinkv
