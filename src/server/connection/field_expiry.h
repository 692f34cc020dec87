// Removes the expired fields of hashes that no client touches.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// Takes the hashes that the store's active expiry finds. Requires a copy, and never returns.
Task<> RemoveExpiredFields(ClientPort& port);

}  // namespace pinkv
