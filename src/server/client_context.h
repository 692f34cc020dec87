// What the client connections of one port can reach. Everything in it outlives them.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "base/memory_quota.h"
#include "migration/migrator.h"
#include "replication/replicator.h"
#include "server/node_security.h"

namespace pinkv {

class NodeLoop;

// Admits a request and a reply of the largest value at the same time.
inline constexpr uint64_t kMinClientMemoryBytes = 144 * kMiB;

// Constant while the node runs.
struct NodeFacts {
  std::string name;
  std::string zone;
  Endpoint seed_endpoint;  // As advertised.
  std::string data_directory;
  int64_t process_id = 0;
  UnixMillis started_at = 0;
  uint64_t memory_limit_bytes = 0;
  size_t thread_count = 0;
  NodeSecurity security;
};

// Shared by all event loops of the node, so update them per connection and never per request.
struct NodeCounters {
  std::atomic<uint64_t> open_connection_count = 0;
  std::atomic<uint64_t> accepted_connection_count = 0;
  // Requests, replies, MULTI blocks, intermediate results and Lua heaps.
  MemoryQuota client_memory{kMinClientMemoryBytes};
};

// The shard copy behind a client port.
struct ServedCopy {
  ShardId shard;
  CopyId id;
  Store& store;
  Replicator& replicator;
  Migrator& migrator;
  bool is_stopping = false;  // Replica reads are redirected.
  uint64_t request_count = 0;
  // Write transactions by slot, modulo 2^32.
  std::vector<uint32_t> slot_write_counts = std::vector<uint32_t>(kSlotCount);
};

struct ClientContext {
  Runtime& runtime;
  ClusterViewCache& cluster;
  const NodeFacts& node;
  NodeCounters& counters;
  Endpoint endpoint;                    // Of this port, as advertised.
  ServedCopy* copy = nullptr;           // Null on the seed port.
  NodeLoop* loop = nullptr;             // Null if the port belongs to no node.
  size_t max_connection_count = 10000;  // Of this port.
};

}  // namespace pinkv
