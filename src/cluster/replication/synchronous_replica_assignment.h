// Spreads the role of the prompt replica over the nodes. Every primary computes the same assignment
// from its cluster view, so none has to be told. See feed_scheduler.h.
#pragma once

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

// The voter that should be the prompt replica of `shard`, or zero if it has no replica voter. Takes
// time proportional to the number of shards.
CopyId AssignSynchronousReplica(const ClusterView& view, ShardId shard);

}  // namespace pinkv
