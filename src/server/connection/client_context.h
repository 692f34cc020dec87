// What the client connections of one port can reach. Everything in it outlives them.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/condition.h"
#include "base/memory_quota.h"
#include "server/connection/login_throttle.h"
#include "server/connection/node_security.h"
#include "server/execution/served_copy.h"
#include "server/pubsub/message_broker.h"

namespace pinkv {

struct ClientPort;

// Admits a request and a reply of the largest value at the same time.
inline constexpr uint64_t kMinClientMemoryBytes = 144 * kMiB;
// Admits the largest transaction beside small ones.
inline constexpr uint64_t kMinWriteMemoryBytes = 256 * kMiB;
inline constexpr uint64_t kMinSmallBufferMemoryBytes = 8 * kMiB;

// Constant while the node runs, except for the atomic members.
struct NodeInfo {
  std::string name;
  std::string zone;
  Endpoint seed_endpoint;  // As advertised.
  std::string data_directory;
  int64_t process_id = 0;
  UnixMillis started_at = 0;
  std::atomic<uint64_t> memory_limit_bytes = 0;
  std::atomic<uint64_t> max_connection_count = 10'000;  // Of each port.
  size_t thread_count = 0;
  NodeSecurity security;
  std::string keyspace_events{};  // Applies until CONFIG SET has stored a value.
};

// Shared by all event loops of the node, so update them per connection and never per request.
struct NodeCounters {
  std::atomic<uint64_t> open_connection_count = 0;
  std::atomic<uint64_t> accepted_connection_count = 0;
  // Requests, replies, MULTI blocks, intermediate results and Lua heaps.
  MemoryQuota client_memory{kMinClientMemoryBytes};
  // The writes of running transactions. A request is in `client_memory` meanwhile.
  MemoryQuota write_memory{kMinWriteMemoryBytes};
  MemoryQuota small_buffer_memory{kMinSmallBufferMemoryBytes};  // See SmallBufferMonitor.
  MemoryQuota connection_memory{UINT64_MAX};                    // What an idle one takes.
  std::atomic<uint64_t> index_bytes = 0;                        // Of all copies.
  // What all buffers, and the connections, may reach before the caches have had the time to shrink.
  std::atomic<uint64_t> granted_buffer_bytes = UINT64_MAX;
  std::atomic<uint64_t> granted_connection_bytes = UINT64_MAX;
  LoginThrottle login_throttle;
  MessageBroker message_broker;
};

// Executes `PINKV arguments...`. The result is JSON, sent as a bulk string; an error is sent as
// "ERR " and its message.
using AdminHandler = std::function<Task<Result<std::string>>(std::vector<std::string> arguments)>;

struct ClientContext {
  Runtime& runtime;
  ClusterViewCache& cluster;
  const NodeInfo& node;
  NodeCounters& counters;
  Endpoint endpoint;           // Of this port, as advertised.
  ServedCopy* copy = nullptr;  // Null on the seed port.
  AdminHandler execute_admin_command = nullptr;
  // Updates `cluster` if necessary. Fails, with an error reply, if it may be outdated.
  std::function<Task<Status>()> confirm_view = nullptr;
  // Lists the port while it is served. Null if the port belongs to no node.
  std::vector<const ClientPort*>* open_ports = nullptr;
  // Outlives the port. See ScriptEngine. Null if the port belongs to no node.
  TaskScope* script_closing_scope = nullptr;
  const std::atomic<uint64_t>* resident_bytes = nullptr;  // Of the process. May be null.
  ConditionScope conditions{};                            // On the seed port.
};

}  // namespace pinkv
