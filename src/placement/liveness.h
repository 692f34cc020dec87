// Detects nodes that stay unreachable. It writes to etcd only when a node's state changes.
//
// A failed probe does not tell which end is isolated, and both ends may reach etcd. Therefore:
//   - A probe succeeds only if each end can connect to the other.
//   - A node marks another as down only if its witnesses cannot reach that node either.
//   - A node that is down marks nobody, and clears its flags only once it reaches a majority.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/condition.h"
#include "metadata/cluster_view.h"

namespace pinkv {

// Returns whether this node reached the first node of the path, and each of them the next one.
using PathProbe = std::function<Task<bool>(std::vector<std::string> path)>;

struct LivenessContext {
  Runtime& runtime;
  MetadataStore& metadata;
  ClusterViewCache& cluster;
  std::string node_name;
  Duration repair_delay;
  PathProbe probe_path;
  ConditionScope conditions;
};

// Probes the nodes that follow this one in cyclic name order, up to the first that is up and
// answers. It sets `is_down` after half of `repair_delay`, and `is_lost` if that flag stays for the
// other half. Never returns.
Task<> MonitorSuccessors(LivenessContext context);

// Clears both flags of this node whenever one is set and it reaches a majority. Never returns.
Task<> ClearOwnDownFlags(LivenessContext context);

}  // namespace pinkv
