// Starts the planned slot moves of all operations as migrations.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// A shard imports from one other shard at a time, and exports to at most this many.
inline constexpr size_t kMaxExportsPerShard = 4;
// No migration starts to a shard with a node that receives this many imports and copies.
inline constexpr size_t kMaxIncomingTransfers = 4;

// Null before the move starts, and after its finished migration was deleted.
const OperationRecord* FindMigration(const ClusterView& view, const SlotMove& move);
bool IsMoveDone(const ClusterView& view, const SlotMove& move);

// True if the move has not succeeded, and its target is gone or among `leaving_shards`.
bool HasLostTarget(const ClusterView& view, const SlotMove& move,
                   const std::set<ShardId>& leaving_shards);

// Indexed by slot: the shard to which a migration or a planned move will take it, if any.
std::vector<std::optional<ShardId>> FindSlotDestinations(const ClusterView& view);

// One step that starts as many migrations as the limits allow, those of reliefs first. A shard
// receives no slots while it waits for a copy, or while one of its nodes receives a repair.
std::optional<PlanStep> PlanMigrations(const PlanInputs& inputs);

}  // namespace pinkv
