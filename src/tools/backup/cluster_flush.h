// `pinkv flush`. It runs outside the cluster, so that no node continues an interrupted flush.
#pragma once

#include "tools/backup/cluster_access.h"

namespace pinkv {

// Has each slot flushed exactly once, by the primary that owns it at that moment, so a migration
// cannot make it miss a slot. An error names the slots that may still have keys, and those among
// them whose flush has an unknown outcome.
Task<Status> FlushCluster(const ClusterAccess& cluster);

}  // namespace pinkv
