// Protects an open copy's expiry from wrong clocks.
#pragma once

#include "admin/node_loop.h"
#include "replication/copy_context.h"

namespace pinkv {

// Runs the copy's ClockMonitor, and lets its time go back once every node can read that. It starts
// before the copy serves, and never returns.
Task<> KeepShardTime(NodeLoop& loop, CopyContext& context);

}  // namespace pinkv
