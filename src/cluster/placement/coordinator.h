// Commits the steps that depend on measurements: those of reconciler.h and hot_shard_relief.h.
//
// The coordinator is the first node by name that answers and can use etcd. Nothing elects it, and
// two may act at once: as in the planner, each step compares every record that it writes.
#pragma once

#include <functional>
#include <set>

#include "cluster/placement/liveness.h"
#include "cluster/placement/slot_balance.h"

namespace pinkv {

// Omits the shards that cannot be measured.
using ShardMeasurement = std::function<Task<ShardLoads>(std::set<ShardId> shards)>;

// It sends nothing unless an operation with a plan is running or a shard is hot. Never returns.
Task<> RunCoordinator(LivenessContext context, ShardMeasurement measure_shards);

}  // namespace pinkv
