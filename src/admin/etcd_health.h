// Whether etcd would serve a failover. See journal/health.md.
#pragma once

#include "io/task.h"
#include "metadata/metadata_store.h"

namespace pinkv {

class NodeLoop;

// Succeeds if etcd answers a linearizable read, which requires a quorum.
Task<Status> ProbeEtcdRead(MetadataStore& metadata);
// Succeeds if etcd evaluates a transaction that would write a record. Its condition is false, so
// it changes no key and no revision, but etcd appends it to its Raft log.
Task<Status> ProbeEtcdWrite(MetadataStore& metadata);

// Maintains the conditions etcd_unavailable and etcd_refuses_writes. It sends ProbeEtcdWrite only
// after a sign of trouble. Runs on the control loop and never returns.
Task<> MonitorEtcdHealth(NodeLoop& control_loop);

}  // namespace pinkv
