// Whether etcd would serve a failover. See journal/health.md.
#pragma once

#include "io/task.h"
#include "metadata/metadata_store.h"

namespace pinkv {

class NodeLoop;

// Succeeds if etcd answers a linearizable read, which requires a quorum.
Task<Status> ProbeEtcdRead(MetadataStore& metadata);

// Maintains the conditions etcd_unavailable and etcd_refuses_writes. It sends ProbeEtcdWrite only
// after a sign of trouble. Runs on the control loop and never returns.
Task<> MonitorEtcdHealth(NodeLoop& control_loop);

}  // namespace pinkv
