// The `PINKV <subcommand>` administration command. See docs/operations.md.
#pragma once

#include <string>
#include <vector>

#include "server/client_context.h"

namespace pinkv {

// `arguments` are those after "PINKV". The result is JSON, sent as a bulk string; an error is sent
// as "ERR " and its message. It may wait for other nodes or for a digest of the whole copy.
Task<Result<std::string>> ExecuteAdminCommand(ClientContext& context,
                                              std::vector<std::string> arguments);

}  // namespace pinkv
