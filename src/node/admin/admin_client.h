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

// Returns the JSON reply. An error reply fails with the server's message and with kAborted, or with
// kInProgress for the reply code INPROGRESS. After any other error it is unknown whether the
// command ran.
Task<Result<std::string>> CallAdminCommand(Runtime& runtime, Endpoint endpoint,
                                           std::vector<std::string> arguments, Duration timeout,
                                           AdminCredentials credentials = {});

}  // namespace pinkv
