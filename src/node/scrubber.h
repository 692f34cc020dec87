// Finds damaged files before a read or a sync needs them.
#pragma once

#include "replication/replicator.h"

namespace pinkv {

// Verifies each file of the copy about once per `interval`. On damage it waits until the shard has
// two other voters, hands over the primary role, and fails the store with kCorruption, which makes
// the node seed the copy again from another one.
Task<> ScrubCopy(CopyContext& context, Replicator& replicator, Duration interval);

}  // namespace pinkv
