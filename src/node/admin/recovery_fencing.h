// The nodes' and the command's sides of cluster/membership/recovery_fence.h.
#pragma once

#include <set>
#include <string>

#include "node/admin/node_report.h"
#include "node/loops/node_loop.h"

namespace pinkv {

// The reply to `PINKV RECOVERY-FENCE`, in JSON: the fence epoch of `shard` in this node's view, and
// how long ago the node first answered with it.
Task<Result<std::string>> DescribeRecoveryFence(NodeLoop& loop, ShardId shard);

// Whether most nodes answer, and know of no recovery that ends `epoch`.
Task<bool> AskMostNodes(NodeLoop& loop, ShardRecord shard, Epoch epoch);

// The unreachable nodes and those of the voters that do not know of the recovery, if their copies
// could serve the shard; otherwise none. Fails if the unreachable ones could do that alone.
Task<Result<std::set<std::string>>> FindNodesToFence(NodeLoop& loop, const ClusterView& view,
                                                     ShardId shard, const NodeReports& reports);

// Announces the recovery, and returns why it cannot begin yet: kInProgress while the voters among
// `fenced_nodes` may still learn of it, and kConflict if the record has changed.
Task<Error> AnnounceRecoveryToVoters(NodeLoop& loop, const ClusterView& view, ShardId shard,
                                     std::set<std::string> fenced_nodes);

}  // namespace pinkv
