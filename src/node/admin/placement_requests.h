// Operator requests that depend on the measured state of the copies.
#pragma once

#include <optional>
#include <string>

#include "node/loops/node_loop.h"

namespace pinkv {

// Measures the copy's slots for one second. Returns an encoded std::vector<SlotLoad>.
Task<Result<std::string>> MeasureSlotLoads(Runtime& runtime, const ServedCopy& copy);

// The operation that rebalances the cluster, or that removes `removed_shard`. It is not stored.
Task<Result<OperationRecord>> PrepareResharding(NodeLoop& loop,
                                                std::optional<ShardId> removed_shard);

}  // namespace pinkv
