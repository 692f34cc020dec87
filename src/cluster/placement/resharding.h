// The add-shard, remove-shard and rebalance operations.
#pragma once

#include <optional>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// Creates a shard without slots, and ends when it has three voters.
std::optional<PlanStep> PlanShardAddition(const PlanInputs& inputs,
                                          Versioned<OperationRecord> operation);

// Starts the slot moves of a rebalance or shard removal as migrations, one per shard at a time. It
// ends a rebalance when all moves are done. A removal is ended by the emptied shard's primary.
std::optional<PlanStep> PlanSlotMoves(const PlanInputs& inputs,
                                      Versioned<OperationRecord> operation);

// Sets the byte counts and the detail of an unfinished rebalance or shard removal.
void SumMoveProgress(const ClusterView& view, OperationRecord& operation);

}  // namespace pinkv
