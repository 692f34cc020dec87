// Commits the steps of placement/plan.h. Every node runs a planner, and none is elected.
#pragma once

#include <string>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

// The node whose name sorts first commits a step at once. Any other commits it only if it is still
// due after a delay that grows with the logarithm of that node's rank. Never returns.
Task<> RunPlanner(Runtime& runtime, MetadataStore& metadata, ClusterViewCache& cluster,
                  std::string node_name, Duration primary_spread_delay);

}  // namespace pinkv
