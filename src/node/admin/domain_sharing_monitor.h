// Raises the conditions `copies_share_host` and `copies_share_zone`.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// One node reports each for the whole cluster: that of the first affected shard's primary. A
// cluster whose nodes all have the default loopback address raises none for hosts. Never returns.
Task<> MonitorDomainSharing(NodeLoop& control_loop);

}  // namespace pinkv
