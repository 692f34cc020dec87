// Starts the copy moves of repairs, drains, separations of shared hosts and zones, and the plans of
// operations, in that order of priority.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// A node receives at most this many copies at once.
inline constexpr size_t kMaxIncomingCopies = 2;

// Fails while so many nodes with copies are down that a partition is the likely cause.
Status CheckRepairAllowed(const ClusterView& view);

struct IncomingCopies {
  std::map<std::string, size_t> counts;  // By node.
  // They receive a copy of a shard with fewer than three voters, and so get no optional move.
  std::set<std::string> repair_nodes;
};

IncomingCopies CountIncomingCopies(const ClusterView& view);

// One step that edits as many placements as the limit per node allows.
std::optional<PlanStep> PlanCopyMoves(const ClusterView& view);

// Moves the copy of `shard` off `source`, to a node that is neither in `excluded_nodes` nor has a
// member of the shard. An unreachable copy stays a member until the shard has three voters again,
// so no node is tried twice. Nullopt if repair is suspended or no node can take the copy now.
std::optional<PlanStep> PlanCopyRepair(const ClusterView& view, ShardId shard,
                                       const std::string& source,
                                       std::vector<std::string> excluded_nodes);

// Moves a missing copy whose `sync` finds no disk space to a node that has some.
std::optional<PlanStep> PlanRepairRelocation(const ClusterView& view, const OperationRecord& sync);

// Fails unless enough other nodes can take the copies of `drain.source_node`.
Status CheckDrain(const ClusterView& view, const OperationRecord& drain);

// Retires the node, and ends the operation once PlanCopyMoves and the shards have emptied it.
std::optional<PlanStep> PlanDrain(const PlanInputs& inputs, Versioned<OperationRecord> operation);

}  // namespace pinkv
