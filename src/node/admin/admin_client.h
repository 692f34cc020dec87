// Sends a `PINKV <subcommand>` to a seed port or a client port.
#pragma once

#include <string>
#include <vector>

#include "runtime/async/runtime.h"
#include "server/connection/node_security.h"

namespace pinkv {

// An authenticated connection for several commands. It has no timeout of its own.
Task<Result<std::unique_ptr<Socket>>> ConnectForAdministration(Runtime& runtime, Endpoint endpoint,
                                                               AdminCredentials credentials);

// The wall clock of the node whose seed port is `endpoint`. It has no timeout of its own.
Task<Result<UnixMillis>> FetchWallTime(Runtime& runtime, Endpoint endpoint,
                                       AdminCredentials credentials);

// Returns the JSON reply. An error reply fails with kAborted and the server's message; after any
// other error it is unknown whether the command ran.
Task<Result<std::string>> CallAdminCommand(Runtime& runtime, Endpoint endpoint,
                                           std::vector<std::string> arguments, Duration timeout,
                                           AdminCredentials credentials = {});

}  // namespace pinkv
