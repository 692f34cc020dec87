// FLUSHALL on a seed port, which has no keys of its own.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// Has each slot flushed exactly once, by the primary that owns it at that moment, so a migration
// cannot make it miss a slot. The message of an error is the reply. It names the slots that may
// still have keys, and those among them whose flush has an unknown outcome.
Task<Status> FlushCluster(NodeLoop& loop);

}  // namespace pinkv
