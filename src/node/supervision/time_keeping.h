// Protects an open copy's expiry from wrong clocks.
#pragma once

#include "cluster/membership/copy_context.h"
#include "node/loops/node_loop.h"

namespace pinkv {

// Runs the copy's ClockMonitor, and lets its time go back once every node can read that. It starts
// before the copy serves, and never returns.
Task<> RunClockMonitor(NodeLoop& loop, CopyContext& context);

}  // namespace pinkv
