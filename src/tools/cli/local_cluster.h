// `pinkv local`: a cluster of background processes on loopback, with its own etcd.
//
// Each function locks `directory`. One that fails stops the processes that it started.
#pragma once

#include <string>

#include "runtime/async/runtime.h"
#include "tools/cli/local_layout.h"

namespace pinkv {

// Starts whichever processes are not running, and waits until the cluster is healthy.
Task<Status> StartLocalCluster(Runtime& runtime, std::string directory, LocalClusterRequest request,
                               Duration timeout);

// These two wait until the node is registered. The first prints its name.
Task<Status> AddLocalNode(Runtime& runtime, std::string directory, Duration timeout);
Task<Status> StartLocalNode(Runtime& runtime, std::string directory, std::string name,
                            Duration timeout);

// Stops every process and keeps the data.
Status StopLocalCluster(const std::string& directory, Duration timeout);

}  // namespace pinkv
