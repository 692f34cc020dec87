// One client connection. One task receives and executes requests, and another sends the replies,
// so a request never waits for the commit of an earlier one. See journal/client-pipeline.md.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// A connection is dropped if the client sends nothing for this long within a large request.
inline constexpr Duration kInputTimeout = 60s;

// Returns when `socket` can be closed.
Task<> ServeConnection(ClientPort& port, Socket& socket, uint64_t client_id);

// Delivers the queued output of a connection that executes no more requests.
Task<> FinishOutput(Runtime& runtime, Socket& socket);

}  // namespace pinkv
