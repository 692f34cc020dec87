// `pinkv verify`. It prints one result per shard to standard output.
#pragma once

#include <vector>

#include "tools/cli/cluster_client.h"

namespace pinkv {

// Fails if the copies of a shard differ, or if a copy could not be checked.
Task<Status> VerifyShards(ClusterClient& client, std::vector<ShardId> shards);

}  // namespace pinkv
