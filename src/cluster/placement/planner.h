// Commits the steps of placement/plan.h. Every node runs a planner, and none is elected.
#pragma once

#include <string>
#include <vector>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// Skips a step whose conditions no longer hold, and stops at any other failure.
Task<> CommitSteps(MetadataStore& metadata, std::vector<PlanStep> steps);

// The node whose name sorts first commits a step at once. Any other commits it only if it is still
// due after a delay that grows with the logarithm of that node's rank. Never returns.
Task<> RunPlanner(Runtime& runtime, MetadataStore& metadata, ClusterViewCache& cluster,
                  std::string node_name, Duration primary_spread_delay);

}  // namespace pinkv
