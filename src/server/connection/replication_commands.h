// ROLE, WAIT and WAITAOF.
#pragma once

#include <vector>

#include "server/connection/client_context.h"

namespace pinkv {

struct ReplicaProgress {
  Endpoint endpoint;
  LogAddress durable_address;
};

// The caught-up replicas of the port's copy. Empty unless that copy leads its shard.
std::vector<ReplicaProgress> ListReplicas(const ClientContext& context);

// The applied log address, which clients see as the replication offset. 0 on the seed port.
uint64_t GetReplicationOffset(const ClientContext& context);

}  // namespace pinkv
