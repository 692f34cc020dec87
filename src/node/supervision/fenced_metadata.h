// Keeps a running node from using the records of another cluster, or of a restored etcd. A copy
// that did not find itself among their members would join that shard, or delete its data.
#pragma once

#include <atomic>
#include <memory>

#include "base/reloadable.h"
#include "cluster/metadata/cluster_view.h"

namespace pinkv {

// Shared by the event loops of a node.
struct MetadataFence {
  std::atomic<uint64_t> cluster_id = 0;         // 0 until the node has accepted a cluster's view.
  std::atomic<bool> is_closed = false;          // The node's view is not etcd's newest.
  Reloadable<ClusterView> view{ClusterView{}};  // The last one that the node has accepted.
};

// While `fence` is closed, Commit fails with kUnavailable, and so does Get except for the cluster
// record. List and Watch always pass, because their results are checked as views. The watch
// that closes it may be late, so each Commit also requires the cluster record of
// `fence.cluster_id`, and at least the revision of the newest record of `fence.view`.
std::unique_ptr<MetadataStore> CreateFencedMetadata(std::unique_ptr<MetadataStore> metadata,
                                                    const MetadataFence& fence);

}  // namespace pinkv
