// A voter that etcd lists on this node, but of which the data directory has no trace.
//
// Its disk may be intact, and only not mounted. Any other copy that registered here would supersede
// it, and the seal rule would count it as the one disk that the shard may lose. See
// journal/bug-397-empty-mount-point-counts-as-lost-disk.md.
#pragma once

#include <set>

#include "node/loops/node_loop.h"

namespace pinkv {

// The voter of `shard` on this node, unless it is in `known_copies`. Null if there is none.
const Member* FindMissingVoter(const NodeLoop& loop, ShardId shard,
                               const std::set<CopyId>& known_copies);

// Returns once no voter is missing, or the other copies have all of its writes. Until then it
// raises kMissingCopyCondition, under which an operator can declare the disk lost. If the only
// complete copy has damage, it adds the shard to NodeRecord::unawaited_shards.
Task<> WaitUntilMissingVoterIsReplaceable(NodeLoop& control_loop, ShardId shard,
                                          const std::set<CopyId>& known_copies);

}  // namespace pinkv
