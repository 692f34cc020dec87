// Sets NodeState::is_overloaded while the node's disk or CPU cannot keep up. The planner and the
// elections then prefer other nodes as primaries. Sets NodeState::is_cpu_starved while its
// hypervisor withholds much more CPU time than those of the other nodes, which moves its primaries
// away. See journal/load-balancing.md.
#pragma once

#include "runtime/async/task.h"

namespace pinkv {

class NodeLoop;

// Runs on the control loop and never returns.
Task<> MonitorOverload(NodeLoop& control_loop);

}  // namespace pinkv
