// Raises the condition `upgrade_incomplete`.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// Reports the nodes that keep the cluster below this build's format level, and records in etcd
// when none is left. Never returns.
Task<> MonitorUpgrade(NodeLoop& control_loop);

}  // namespace pinkv
