// Whether etcd would serve a failover. See journal/health.md.
#pragma once

#include <string>

#include "cluster/metadata/metadata_store.h"
#include "runtime/async/task.h"

namespace pinkv {

class NodeLoop;

// Succeeds if etcd answers a linearizable read, which requires a quorum.
Task<Status> ProbeEtcdRead(MetadataStore& metadata);

// False if the node `name` reports that it cannot use etcd, or does not answer. True without a
// request if this node cannot use etcd either, so that an outage of etcd causes no further probes.
Task<bool> CanDelegateEtcdWrites(NodeLoop& loop, std::string name);

// Maintains the conditions etcd_unavailable, etcd_refuses_writes and etcd_fails_locally. It sends
// ProbeEtcdWrite only after a sign of trouble. Runs on the control loop and never returns.
Task<> MonitorEtcdHealth(NodeLoop& control_loop);

}  // namespace pinkv
