// Lets a copy count for quorums in place of the closed copy that it has replaced on its node.
#pragma once

#include "cluster/membership/shard_metadata.h"

namespace pinkv {

// Adds the Successions of this registered copy to the ShardRecord, if the shard still needs its
// predecessors after a short delay and their logs are intact. An outdated or damaged copy then
// costs the quorum no member. Returns once there is nothing left to do.
Task<> SucceedClosedCopies(CopyContext& context, ShardMetadata& metadata);

}  // namespace pinkv
