// Ends the connections whose requests must not run, or go on running.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// Closes the connection of a client that has left, which cancels its running request and all later
// ones. A write that has begun to execute finishes first. A client that has merely shut down its
// sending side looks the same until a reply fails, so each of its requests has
// kAbandonedRequestTimeout. It also abandons the client's watches and its blocking command.
Task<> CancelAbandonedRequests(ClientSession& session);
inline constexpr Duration kAbandonedRequestTimeout = 1s;

// Closes the connection without a reply. Logs at most one line per minute and port.
void DropHttpConnection(ClientSession& session);

// Closes the connections that have logged in with a password that the node no longer accepts, as
// CLIENT KILL does. Never returns.
Task<> CloseRevokedLogins(ClientPort& port);

// When the copy has lost the primary role, restarts the requests that still wait for its disk, so
// that they are redirected. Never returns.
Task<> RestartRequestsAfterHandover(ClientPort& port);

// When the copy is about to become the primary, closes the connections that have been idle since it
// redirected a request of its shard. Their next request may be the stalled rest of that pipeline,
// which would then execute. Recent redirects are renewed instead. Never returns.
Task<> CloseRedirectedConnectionsBeforePromotion(ClientPort& port);

// Restarts and redirects the requests that have waited for kReadIndexTimeout on a replica whose
// disk has had an operation pending for that long. Never returns.
Task<> RedirectStalledReplicaReads(ClientPort& port);

// A primary judges its disk by its log writes, and has none while all its clients wait for cold
// reads. This appends records without an effect meanwhile. Never returns.
Task<> ProbeDiskWhileReadsStall(ClientPort& port);

}  // namespace pinkv
