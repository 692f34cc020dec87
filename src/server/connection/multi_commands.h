// MULTI, EXEC, DISCARD, WATCH and UNWATCH.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// Covers the arguments of the queued commands and their bookkeeping.
inline constexpr size_t kMaxMultiBlockBytes = 128 * kMiB;

// Ends `watch`, which may be null, once no block can rely on it any more. A watch that is destroyed
// without this is abandoned.
void EndWatch(std::unique_ptr<KeyWatch>& watch);
// Call it between requests. See ClientSession::exec_watches.
void EndWatchesOfDeliveredReplies(ClientSession& session);
// The same at the end of a connection, if its client has closed it in order. It does not wait.
Task<> EndWatchesAfterPeerClose(ClientSession& session);

// Handles a request between MULTI and EXEC: queues it, or executes it if it controls the block.
Task<ReplyCondition> HandleRequestInMulti(ClientSession& session, const Request& request,
                                          ReplyWriter& reply);

}  // namespace pinkv
