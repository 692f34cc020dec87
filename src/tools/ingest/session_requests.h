// Sends a change of the source session to the owner of each of its slots.
#pragma once

#include "server/following/messages.h"
#include "tools/backup/cluster_access.h"

namespace pinkv {

// Fails with the refusal of a shard, after which the other shards may have changed.
Task<Status> ChangeSessionsByOwner(const ClusterAccess& cluster, following::ChangeRequest request);

}  // namespace pinkv
