// The target of a resize, and the steps that create its shards, remove its emptied shards and drain
// its nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/placement/plan_step.h"
#include "cluster/placement/slot_balance.h"

namespace pinkv {

// The id of the next shard. Ids are never reused.
ShardId GetNextShardId(const ClusterView& view);

// Adds the records of a shard without slots.
void AddShardCreation(MetadataTransaction& transaction, const PlacementRecord& placement);

// Sets the shards that `resize` adds or removes so that `shard_count` remain. It removes those with
// the most copies on retired and drained nodes, and then the newest, unless others are clearly
// smaller. Fails if too few nodes would remain.
Status SetResizeTarget(const ClusterView& view, const ShardLoads& loads, size_t shard_count,
                       OperationRecord& resize);

// The number of shards after the unfinished `resize`.
size_t CountShardsAfterResize(const ClusterView& view, const OperationRecord& resize);

// The placements for the added shards that do not exist yet. Fails if too few nodes are available.
Result<std::vector<PlacementRecord>> PlaceAddedShards(const ClusterView& view,
                                                      const OperationRecord& resize);

// The next of those steps for a running resize. The drains start once `are_moves_done`.
std::optional<PlanStep> PlanResizeStep(const PlanInputs& inputs,
                                       const Versioned<OperationRecord>& resize,
                                       bool are_moves_done);

// True once the added shards serve, the removed ones are gone and the drained nodes are empty.
bool IsResizeTargetReached(const ClusterView& view, const OperationRecord& resize);

}  // namespace pinkv
