// The HTTP port for /metrics and /health. See docs/monitoring.md.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// Never returns; cancelling it closes its connections.
Task<> ServeMonitoring(NodeLoop& loop, Listener& listener);

}  // namespace pinkv
