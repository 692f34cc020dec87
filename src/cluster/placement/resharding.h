// The start, progress and end of add-shard and of the operations that have a plan of moves.
#pragma once

#include <optional>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// Creates a shard without slots, and ends when it has three voters.
std::optional<PlanStep> PlanShardAddition(const PlanInputs& inputs,
                                          Versioned<OperationRecord> operation);

// Starts an operation with a plan, and ends it once its target holds. A removal is ended by the
// emptied shard's primary.
std::optional<PlanStep> PlanResharding(const PlanInputs& inputs,
                                       const Versioned<OperationRecord>& operation);

// Fails if `operation` cannot run beside the unfinished ones with lower ids: their targets would
// contradict each other, or no shard would remain.
Status CheckReshardingAllowed(const ClusterView& view, const OperationRecord& operation);

// Sets the byte counts and the detail of an unfinished operation with a plan.
void SumMoveProgress(const ClusterView& view, OperationRecord& operation);

}  // namespace pinkv
