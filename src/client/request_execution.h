// Routes a request and executes it. None of these functions waits for a commit: each writes one
// reply and returns the condition under which it may be sent.
#pragma once

#include "client/client_session.h"

namespace pinkv {

// Waits, at most until the session's routing deadline, for a route that is known. A local route
// may be used at once: the store accepts writes if `is_write`, and a replica has its read index.
Task<Route> WaitForRoute(ClientSession& session, SlotId slot, bool is_write);
// The same, but any other route is an error whose message is the reply.
Task<Status> RequireLocalRoute(ClientSession& session, SlotId slot, bool is_write);

// Executes a data command or a server command outside MULTI. `request` outlives the task.
Task<ReplyCondition> ExecuteRequest(ClientSession& session, const Request& request,
                                    ReplyWriter& reply);
// Executes `block` as one transaction, unless a key of `watch`, which may be null, was modified.
Task<ReplyCondition> ExecuteMultiBlock(ClientSession& session, const MultiBlock& block,
                                       const KeyWatch* watch, ReplyWriter& reply);

}  // namespace pinkv
