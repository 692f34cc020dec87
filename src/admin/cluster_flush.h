// FLUSHALL on a seed port, which has no keys of its own.
#pragma once

#include "admin/node_loop.h"

namespace pinkv {

// Flushes shards until each slot has been flushed by the primary that owned it at that moment, so
// a migration cannot make it miss a slot. The message of an error is the reply, and names the slots
// that may still have keys.
Task<Status> FlushCluster(NodeLoop& loop);

}  // namespace pinkv
