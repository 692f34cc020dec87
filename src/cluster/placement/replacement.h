// The replace-node operation. It edits placements and waits; the shards move the data.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// The next step of an unfinished replacement. A shard that already has a copy on the new node gets
// its third copy on another node; if there is none, the operation fails before it changes anything.
// So does a shard with a copy on the new node's host or in its zone, if another one is better.
std::optional<PlanStep> PlanReplacement(const PlanInputs& inputs,
                                        const Versioned<OperationRecord>& operation);

// Fails if PlanReplacement would fail the operation in its first step.
Status CheckReplacement(const ClusterView& view, const OperationRecord& operation);

// Returns the source node of `operation`, a drain or replacement that ends without success, to
// service, unless another running or later successful one has retired that node too.
void RevertRetirement(MetadataTransaction& transaction, const ClusterView& view,
                      const OperationRecord& operation);

// Sets the byte counts and the detail of `replacement` from the syncs that it caused.
void SumSyncProgress(const ClusterView& view, OperationRecord& replacement);

// For each node whose missing voter delays the running `operation`, one such shard.
std::map<std::string, ShardId> FindAwaitedNodes(const ClusterView& view,
                                                const OperationRecord& operation);

// The nodes that a drain or a replacement avoids only because they have not answered.
std::vector<std::string> ListSilentNodes(const ClusterView& view, const OperationRecord& operation);
// One of them that, unlike `target`, would keep the hosts and zones of `placement` distinct. The
// move waits until that node answers, is drained or is marked as down. If the old node is silent
// too, only a drain waits, and only to keep the placement on several hosts.
std::optional<std::string> FindSilentReceiver(const ClusterView& view,
                                              const OperationRecord& operation,
                                              const PlacementRecord& placement,
                                              const std::string& target);

// Those that a drain or a replacement cannot select. The drain of a resize follows that resize.
std::vector<std::string> ListExcludedNodes(const ClusterView& view,
                                           const OperationRecord& operation);
// Whether its old node has not answered since it was requested, or is failing.
bool IsOldNodeUnreachable(const ClusterView& view, const OperationRecord& operation);

}  // namespace pinkv
