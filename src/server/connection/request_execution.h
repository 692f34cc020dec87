// Routes a request and executes it. None of these functions waits for a commit: each writes one
// reply and returns the condition under which it may be sent.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// Waits, at most until the session's routing deadline, for a route that is known. A local route
// may be used at once, in the returned role: the store accepts writes if `is_write`, a replica has
// its read index, and no earlier request of the pipeline on `slot` was refused. Otherwise the
// request is recorded as refused, and the message of the error is its reply.
Task<Result<ServingRole>> RequireLocalRoute(ClientSession& session, SlotId slot, bool is_write);

// The memory of the members that the arguments of the write `request` may add or remove.
uint64_t PredictStagingBytes(const Request& request);

// Executes a data command or a server command outside MULTI. `request` outlives the task.
Task<ReplyCondition> ExecuteRequest(ClientSession& session, const Request& request,
                                    ReplyWriter& reply);
// Executes `block` as one transaction, unless a key of `watch`, which may be null, was modified.
Task<ReplyCondition> ExecuteMultiBlock(ClientSession& session, const MultiBlock& block,
                                       const KeyWatch* watch, ReplyWriter& reply);

}  // namespace pinkv
