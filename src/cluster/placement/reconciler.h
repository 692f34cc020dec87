// Derives the moves of an operation from its target, and derives them again when they no longer
// lead there. See journal/placement-reconciler.md.
//
// An operation states a target: even weights and copy counts, a shard count, or shards that are to
// disappear. Its `slot_moves` and `copy_moves` are only the current plan. Any planner starts them,
// through slot_moves.h and copy_moves.h. Only the coordinator has the measurements to revise them.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/placement/plan_step.h"
#include "cluster/placement/slot_balance.h"

namespace pinkv {

// What the coordinator has observed. None of it is in etcd.
struct Survey {
  std::set<std::string> reachable_nodes;
  std::map<std::string, Duration> silent_nodes;  // For how long each has failed its probes.
  ShardLoads loads;                              // Empty in most rounds.
};

// `operation` is not stored yet, and has a target but no moves. Returns it with its first plan.
// `loads` has every shard.
Result<OperationRecord> AddFirstPlan(ClusterView view, ShardLoads loads, OperationRecord operation);

// Whether the target of `operation` includes even copy counts. A plain shrink leaves them, because
// its emptied nodes are usually removed next.
bool BalancesCopies(const OperationRecord& operation);

// The nodes whose failure or return would change a plan: the excluded ones, and those that lack a
// voter of a shard that is placed on them. Empty unless an operation with a plan is running.
std::set<std::string> ListNodesToProbe(const ClusterView& view);

// The shards whose loads PlanRevisions needs.
std::set<ShardId> ListShardsToMeasure(const ClusterView& view);

// Steps that route the running operations around unreachable nodes, full disks and removed shards.
std::vector<PlanStep> PlanRevisions(const ClusterView& view, const Survey& survey);

}  // namespace pinkv
