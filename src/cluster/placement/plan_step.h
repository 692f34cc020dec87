// A step of the planner, and what the planning of several operation types shares.
//
// Invariant: a step compares every record that it writes with its revision in the view. Any node
// may therefore commit any step at any later time, and a duplicate or stale step has no effect.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/metadata/cluster_view.h"
#include "cluster/placement/primary_history.h"

namespace pinkv {

struct PlanStep {
  std::string description;
  MetadataTransaction transaction;
};

struct PlanInputs {
  const ClusterView& view;
  UnixMillis now = 0;  // Only for the records. No decision depends on a wall clock.
  MonotonicTime monotonic_now;
  bool is_node_registry_stable = false;  // No node has registered for a few seconds.
  std::set<ShardId> stable_shards;  // Their ShardRecord is older than the primary spread delay.
  const PrimaryHistory* history = nullptr;  // Without it, only those shards' primaries move.
};

// The step that stores `operation.record` in the final `state`.
PlanStep PlanOperationEnd(Versioned<OperationRecord> operation, UnixMillis now,
                          OperationState state, std::string detail = {});

// The step that stores `operation.record` as running.
PlanStep PlanOperationStart(Versioned<OperationRecord> operation);

// The step that stores `operations` with the next ids.
PlanStep PlanOperationCreation(const PlanInputs& inputs, std::vector<OperationRecord> operations);

// Whether operations of this type reach their target through `slot_moves` and `copy_moves`.
bool HasMovePlan(OperationType type);

// The shards that running operations are removing.
std::set<ShardId> ListLeavingShards(const ClusterView& view);

// Adds a swap of the NodeRecord to `transaction` unless the flag already has that value.
void SetRetired(MetadataTransaction& transaction, const ClusterView& view, const std::string& name,
                bool is_retired);

// True if the shard's members are exactly one voter on each node of its placement.
bool IsShardSettled(const ClusterView& view, ShardId id);

// True if the shard is settled, or lacks only voters on nodes that `operation` cannot reach.
bool HasShardConverged(const ClusterView& view, const OperationRecord& operation, ShardId id);

// True if the node is down or its disk has failed.
bool IsNodeFailing(const ClusterView& view, const std::string& name);

// True if the node is failing, or among the excluded nodes of `operation`.
bool IsNodeUnreachable(const ClusterView& view, const OperationRecord& operation,
                       const std::string& name);

// True if the node is registered, and neither retired nor failing.
bool IsNodeAvailable(const ClusterView& view, const std::string& name);

}  // namespace pinkv
