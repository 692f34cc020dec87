// Chooses the copies that a rebalance or a resize moves.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// True if the node's copy of `shard` is demoted and cannot catch up, because its disk is full.
bool IsFullLearner(const ClusterView& view, ShardId shard, const std::string& node);

// False if `move` of `operation` would weaken the spread over hosts and zones, lacks its source or
// a usable target, or would wait for another copy that is unreachable or cannot catch up.
bool IsCopyMovePossible(const ClusterView& view, const OperationRecord& operation,
                        const PlacementRecord& placement, const CopyMove& move);

// Whether each unstarted move of `operation` is possible after the earlier ones of its shard.
bool AreCopyMovesPossible(const ClusterView& view, const OperationRecord& operation);

// Possible moves that empty `operation.drained_nodes`, and bring the other nodes' copy counts
// within one of each other, as far as hosts, zones and free disk space allow. Shards that are being
// removed do not count. It stops evening out the counts once it has `max_move_count` moves.
std::vector<CopyMove> BalanceCopies(const ClusterView& view, const OperationRecord& operation,
                                    size_t max_move_count = SIZE_MAX);

}  // namespace pinkv
