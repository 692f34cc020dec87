// Brings other nodes' messages to this node's subscribers. See journal/pub-sub.md.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// Once a client has subscribed, it keeps a connection to the seed port of every other node, sends
// the topics there, and publishes what comes back. Runs on the control loop, and never returns.
Task<> RunMessageLinks(NodeLoop& loop);

}  // namespace pinkv
