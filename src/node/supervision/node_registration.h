// A node's record in etcd, which reserves its name.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/election/replicator.h"
#include "node/loops/node_loop.h"
#include "node/supervision/data_directory.h"

namespace pinkv {

// Fails if a data directory that is bound to `bound_cluster_id` (0: unbound) cannot join `cluster`.
Status CheckClusterId(uint64_t bound_cluster_id, const std::optional<ClusterRecord>& cluster);

// Fails if another process answers at the address of `stored` under this node's name.
Task<Status> CheckNameIsUnused(NodeLoop& loop, NodeRecord stored, uint64_t bound_cluster_id);

// Writes the NodeRecord, retrying while etcd is unreachable, and returns its revision. Fails if
// CheckClusterId does, if CheckNameIsUnused does, or if the data
// directory is new and the node lacks the cluster's secret. Also fails if the name is registered at
// another address with copies that are neither in `contents` nor declared lost.
Task<Result<Revision>> RegisterNode(NodeLoop& loop, MetadataStore& metadata,
                                    uint64_t bound_cluster_id,
                                    const DataDirectoryContents& contents, uint64_t start_id);

// Succeeds if `view` shows that a registration would change nothing on which the shards depend.
Status CheckCanStartWithoutEtcd(const NodeState& node, const ClusterView& view);

// Fails once another process has registered this node's name after `revision`. Never succeeds.
Task<Status> WaitForRegistrationLoss(NodeLoop& loop, Revision revision, uint64_t start_id);

// Ends the process once another one has opened the copy of `replicator`.
Task<> ExitOnceReplaced(NodeLoop& loop, Replicator& replicator);

}  // namespace pinkv
