// EVAL and its variants.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// Whether `request` is a script with keys, which needs a transaction.
inline bool IsScriptWithKeys(const Request& request) {
  return (request.command->categories & AclCategory::kScripting) && !request.keys.empty();
}

// Has the contract of ExecuteCommand. `transaction` is null if the request has no keys.
CommandExecution ExecuteScriptRequest(ClientSession& session, const Request& request,
                                      Transaction* transaction, ReplyWriter& reply);

}  // namespace pinkv
