// MULTI, EXEC, DISCARD, WATCH and UNWATCH.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// Covers the arguments of the queued commands and their bookkeeping.
inline constexpr size_t kMaxMultiBlockBytes = 128 * kMiB;

// Handles a request between MULTI and EXEC: queues it, or executes it if it controls the block.
Task<ReplyCondition> HandleRequestInMulti(ClientSession& session, const Request& request,
                                          ReplyWriter& reply);

}  // namespace pinkv
