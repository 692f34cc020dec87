// Passes a request to the port's executor or to the handler of its server command. Each function
// writes one reply and returns the condition under which it may be sent.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// Executes a data command or a server command outside MULTI. `request` outlives the task.
Task<ReplyCondition> ExecuteRequest(ClientSession& session, const Request& request,
                                    ReplyWriter& reply);
// Equal for a block and its repetition by a client library. It covers only the start of a large
// one.
uint64_t ComputeBlockDigest(const MultiBlock& block);
// Executes `block` as one transaction, unless a key of `watch`, which may be null, was modified.
Task<ReplyCondition> ExecuteMultiBlock(ClientSession& session, const MultiBlock& block,
                                       const KeyWatch* watch, ReplyWriter& reply);

}  // namespace pinkv
