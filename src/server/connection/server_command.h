// Commands that act on the connection, the port or the whole copy instead of on keys.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "server/commands/command_table.h"
#include "server/commands/ready_or_task.h"
#include "server/connection/reply_queue.h"
#include "server/connection/request_batch.h"
#include "server/connection/topology_cache.h"

namespace pinkv {

// The flags of a command that is answered in every role of the copy.
inline constexpr uint32_t kAnyRoleFlags = CommandFlag::kLoading | CommandFlag::kStale;

struct ClientSession;

struct ServerRequest : Request {
  ClientSession& session;
  ClientContext& context;
  ReplyWriter& reply;
  ReplyCondition condition;  // Set by a handler whose reply depends on uncommitted state.
  LoopPacer pacer{reply};
  Transaction* transaction = nullptr;  // Of the enclosing script or EXEC, if that has one.
};

// Every loop whose length depends on a request or on data awaits this in each iteration. It
// enforces the reply limits, and periodically yields to the event loop.
ReadyOrTask<Status> PaceLoop(ServerRequest& request, uint64_t iteration_count = 1);

// Writes one reply. If it fails, the message of the error replaces what it has written.
// A handler that waits has CommandFlag::kNoMulti, because EXEC runs handlers in a transaction.
using ServerHandler = Task<Status> (*)(ServerRequest&);

// EXEC holds locks, for which other requests would wait.
bool IsWithinExec(const ServerRequest& request);

// Runs `handler` in a scheduling group of its own. After a failover, thousands of clients ask for
// the long replies that describe the cluster and its commands, and other requests must not queue
// behind them.
Task<Status> RunInDiscoveryGroup(ServerRequest& request, ServerHandler handler);
template <ServerHandler Handler>
Task<Status> RunAsDiscovery(ServerRequest& request) {
  return RunInDiscoveryGroup(request, Handler);
}

// Writes what `handler` wrote for an earlier request, unless the topology has changed since.
Task<Status> WriteCachedReply(ServerRequest& request, CachedReply kind, ServerHandler handler);

// Fails with CLUSTERDOWN if the node cannot tell that its topology is current. Within EXEC, which
// must not wait, it always succeeds.
Task<Status> ConfirmTopology(ServerRequest& request);

struct ServerCommand {
  std::string_view name;
  int arity = 0;
  uint32_t flags = 0;
  uint32_t categories = 0;
  ServerHandler handler = nullptr;
  KeyPositions keys = kNoKeys;
};

// The data commands, the server commands, and a HELP subcommand for each command that has others.
class ServerCommandTable : public CommandTable {
 public:
  ServerCommandTable();

  // Requires a server command. A failure leaves no part of a reply; its message is the reply.
  Task<Status> Execute(ServerRequest& request) const;

 private:
  void AddServerCommand(const ServerCommand& command);

  std::vector<ServerHandler> handlers_;
};

inline void WriteMapEntry(ReplyWriter& reply, std::string_view key, std::string_view value) {
  reply.WriteBulkString(key);
  reply.WriteBulkString(value);
}
void WriteMapEntry(ReplyWriter& reply, std::string_view key, std::integral auto value) {
  reply.WriteBulkString(key);
  reply.WriteInteger(value);
}

// Replies OK and does nothing else.
Task<Status> HandleNoOperation(ServerRequest& request);
// Validates `name` and makes it the name of the connection.
Status SetClientName(ClientSession& session, std::string_view name);

std::span<const ServerCommand> GetConnectionCommands();
std::span<const ServerCommand> GetClientCommands();
std::span<const ServerCommand> GetMultiCommands();
std::span<const ServerCommand> GetScriptCommands();
std::span<const ServerCommand> GetKeyspaceCommands();
std::span<const ServerCommand> GetClusterCommands();
std::span<const ServerCommand> GetReplicationCommands();
std::span<const ServerCommand> GetInfoCommands();
std::span<const ServerCommand> GetStatisticsCommands();
std::span<const ServerCommand> GetIntrospectionCommands();
std::span<const ServerCommand> GetManagementCommands();
std::span<const ServerCommand> GetPubSubCommands();
std::span<const ServerCommand> GetTrackingCommands();

}  // namespace pinkv
