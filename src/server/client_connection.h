// One client connection. One task receives and executes requests, and another sends the replies,
// so a request never waits for the commit of an earlier one. See journal/client-pipeline.md.
#pragma once

#include "server/client_session.h"

namespace pinkv {

// Execution pauses while the client has not read this much output.
inline constexpr size_t kMaxUnreadOutputBytes = 64 * kMiB;
// A paused or closing connection is dropped if the client reads nothing for this long.
inline constexpr Duration kOutputTimeout = 60s;

// Returns when `socket` can be closed.
Task<> ServeConnection(ClientPort& port, Socket& socket, uint64_t client_id);

// Delivers the queued output of a connection that executes no more requests.
Task<> FinishOutput(Runtime& runtime, Socket& socket);

}  // namespace pinkv
