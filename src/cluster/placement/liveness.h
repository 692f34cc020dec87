// Detects nodes and copies that stay unreachable. It writes to etcd only when a state changes.
//
// A failed probe does not tell which end is isolated, and both ends may reach etcd. Therefore:
//   - A probe succeeds only if each end can connect to the other's seed port and a peer port.
//   - A node marks another as down only if its witnesses cannot reach that node either.
//   - A node that is down marks nobody, and clears its flags only once it reaches a majority.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/condition.h"
#include "cluster/metadata/cluster_view.h"

namespace pinkv {

// Returns whether this node reached the first node of the path, and each of them the next one.
using PathProbe = std::function<Task<bool>(std::vector<std::string> path)>;
// Fails if this node cannot reach the member's node, or the member's peer port while that is open.
using CopyProbe = std::function<Task<Status>(Member member)>;

struct LivenessContext {
  Runtime& runtime;
  MetadataStore& metadata;
  ClusterViewCache& cluster;
  std::string node_name;
  Duration repair_delay;
  PathProbe probe_path;
  CopyProbe probe_copy;
  // Whether the node, which answers probes, may be left to set the flags of its own successors.
  std::function<Task<bool>(std::string name)> can_delegate_writes;
  ConditionScope conditions;
};

// Probes the nodes that follow this one in cyclic name order, up to the first that is up, answers
// and can use etcd. It sets `is_down` after half of `repair_delay`, and `is_lost` if that flag
// stays for the other half. Never returns.
Task<> MonitorSuccessors(LivenessContext context);

// Probes the placed replicas of the shards whose primary is on this node. If one fails for
// `repair_delay` although the witnesses reach its node, that copy alone moves. Never returns.
Task<> RepairUnreachableCopies(LivenessContext context);

// Clears both flags of this node whenever one is set and it reaches a majority. Never returns.
Task<> ClearOwnDownFlags(LivenessContext context);

}  // namespace pinkv
