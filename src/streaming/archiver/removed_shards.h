// Ends the archived log of shards that were removed before it had their last migration step.
//
// A reader cannot tell such a log from one whose uploads are delayed, and would await its next
// object for ever. That object is therefore written for the shard: a gap, after which it owns no
// slot.
#pragma once

#include <memory>

#include "cluster/metadata/cluster_view.h"
#include "streaming/archive/catalog.h"

namespace pinkv::archive {

// `view` has a ClusterRecord, and `time` is the logged time of a running shard. Returns false if a
// later call may have more to do.
Task<Result<bool>> EndLogsOfRemovedShards(Archive& archive, std::shared_ptr<const ClusterView> view,
                                          UnixMillis time);

}  // namespace pinkv::archive
