// Moves slots off a shard that stays saturated while others have room. See
// journal/hot-shard-relief.md.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cluster/placement/plan_step.h"
#include "cluster/placement/slot_balance.h"

namespace pinkv {

// As its current primary has reported.
bool IsShardSaturated(const ClusterView& view, ShardId id);

// The shards that are due for a relief, busiest first. Empty while the balancer is paused.
std::vector<ShardId> ListHotShards(const PlanInputs& inputs);

// Those shards, and the least loaded ones that could take their slots.
std::set<ShardId> ListShardsToMeasureForRelief(const PlanInputs& inputs);

// Moves of the slots of `source` with the most load per byte, to the shards of `receiver_ids` with
// at most half its load. They take at most `max_bytes`. Fails, with the reason, if there are none.
Result<std::vector<SlotMove>> ShedLoad(const ShardLoads& loads, ShardId source,
                                       std::span<const ShardId> receiver_ids, uint64_t max_bytes);

struct ReliefPlan {
  std::optional<PlanStep> step;  // It creates one operation for each shard that can be relieved.
  Status status;                 // Why one of the other hot shards cannot.
};

ReliefPlan PlanRelief(const PlanInputs& inputs, const ShardLoads& loads);

// Ends a running relief early, if the balancer is paused or one of its migrations keeps failing.
std::optional<PlanStep> PlanReliefAbort(const PlanInputs& inputs,
                                        const Versioned<OperationRecord>& relief);

}  // namespace pinkv
