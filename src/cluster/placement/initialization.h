// Creates a cluster's shards and their first placements.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/placement/plan_step.h"

namespace pinkv {

inline constexpr uint32_t kMaxShardCount = 4096;

struct Initialization {
  ClusterRecord cluster;  // As it is stored.
  bool is_new = false;    // Otherwise an earlier call created the cluster.
};

// Writes the ClusterRecord and shards 0 to shard_count - 1, which divide the slots evenly. The
// planner places them once `node_count` nodes are registered, or, if that is 0, once at least three
// are and no more arrive. Repeating a call completes it and changes nothing else. Fails with
// kAlreadyExists if the cluster was initialized with another shard count.
Task<Result<Initialization>> InitializeCluster(Runtime& runtime, MetadataStore& metadata,
                                               uint32_t shard_count, uint32_t node_count = 0,
                                               uint32_t min_format_level = kFormatLevel);

// Creates the shards that an interrupted InitializeCluster left out, then places unplaced shards.
std::optional<PlanStep> PlanInitialization(const PlanInputs& inputs);

// How many registered nodes the first placements need.
size_t GetRequiredNodeCount(const ClusterRecord& cluster);

}  // namespace pinkv
