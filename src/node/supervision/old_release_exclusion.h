// Keeps this node from running beside a node of a release before 0.4.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// Does nothing if `cluster` requires format level 4 already. Otherwise it fails with
// kUnsupportedVersion if a node below that level is running, and with kUnavailable while the
// release of a running node is unknown. If none is running, it records the level in etcd, so that
// none can start.
Task<Status> ExcludeOldReleases(NodeLoop& loop, MetadataStore& metadata,
                                Versioned<ClusterRecord> cluster);

}  // namespace pinkv
