// Operator requests that depend on the measured state of the copies.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/placement/slot_balance.h"
#include "node/loops/node_loop.h"

namespace pinkv {

// The sizes and the recent load of the copy's slots, as an encoded std::vector<SlotLoad>.
Task<Result<std::string>> MeasureSlotLoads(Runtime& runtime, const ServedCopy& copy);

// Asks the primaries of `shards`, and omits those that do not answer.
Task<ShardLoads> MeasureAvailableShards(NodeLoop& loop, std::set<ShardId> shards);

// What a rebalance, a shard removal or a resize is to achieve.
struct ReshardingRequest {
  OperationType type = OperationType::kRebalance;
  ShardId removed_shard{};
  size_t shard_count = 0;                    // Resize.
  std::vector<std::string> drained_nodes{};  // Resize.
};

// The operation for `request` with its first plan. It is not stored.
Task<Result<OperationRecord>> PrepareResharding(NodeLoop& loop, ReshardingRequest request);
// Stores that operation, or returns the unfinished one with the same target.
Task<Result<OperationRecord>> RequestResharding(NodeLoop& loop, ReshardingRequest request);

// Stops or resumes the automatic relief of hot shards.
Task<Status> SetBalancerPaused(MetadataStore& metadata, bool is_paused);

}  // namespace pinkv
