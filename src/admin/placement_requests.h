// Operator requests that depend on the measured state of the copies.
#pragma once

#include <optional>
#include <string>

#include "admin/node_loop.h"

namespace pinkv {

// Measures the copy's slots for one second. Returns an encoded std::vector<SlotLoad>.
Task<std::string> MeasureSlotLoads(Runtime& runtime, const ServedCopy& copy);

// The operation that rebalances the cluster, or that removes `removed_shard`. It is not stored.
Task<Result<OperationRecord>> PrepareResharding(NodeLoop& loop,
                                                std::optional<ShardId> removed_shard);

// Restarts a shard that cannot seal from its best reachable copy, and returns a description. Unless
// `accepts_data_loss` is set, it changes nothing and fails with a message that names the loss.
Task<Result<std::string>> RecoverShard(NodeLoop& loop, ShardId id, bool accepts_data_loss);

}  // namespace pinkv
