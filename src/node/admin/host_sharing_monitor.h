// Raises the condition `copies_share_host`.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// One node reports for the whole cluster: that of the first affected shard's primary. A cluster
// whose nodes all have the default loopback address raises nothing. Never returns.
Task<> MonitorHostSharing(NodeLoop& control_loop);

}  // namespace pinkv
