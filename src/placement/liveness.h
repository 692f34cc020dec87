// Detects nodes that stay unreachable. It writes to etcd only when a node's state changes.
#pragma once

#include <functional>
#include <string>

#include "metadata/cluster_view.h"

namespace pinkv {

// Returns whether the node answered.
using NodeProbe = std::function<Task<bool>(NodeRecord)>;

// Probes the nodes that follow `node_name` in cyclic name order, up to the first that answers. It
// sets `is_down` after half of `repair_delay` and `is_lost` after the other half. Never returns.
Task<> MonitorSuccessors(Runtime& runtime, MetadataStore& metadata, ClusterViewCache& cluster,
                         std::string node_name, Duration repair_delay, NodeProbe probe_node);

// Clears both flags of `node_name` whenever one is set. Never returns.
Task<> ClearOwnDownFlags(Runtime& runtime, MetadataStore& metadata, ClusterViewCache& cluster,
                         std::string node_name);

}  // namespace pinkv
