// Removes a stopping node from the topology of node-redis without failing its reads.
//
// That client refreshes its topology after a MOVED, and at once destroys its connections to
// the unlisted addresses, with the requests in flight. So a stopping copy makes it refresh twice:
//   1. The copy holds the last MOVED of each connection. CLUSTER SLOTS lists the node's replicas
//      only in entries that later ones override. The client keeps them, but sends them no reads.
//   2. The copy sends the held MOVED, and CLUSTER SLOTS omits the replicas.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// From ServedCopy::stop_time. The gaps let a refresh of step 1 finish, and the other copies of the
// node send their held replies.
inline constexpr Duration kOverriddenEntryDuration = 400ms;
inline constexpr Duration kHeldRedirectDelay = 500ms;
inline constexpr Duration kFinalTopologyDelay = 600ms;

inline bool NeedsTwoStepDrain(const ClientSession& session) {
  const ServedCopy* copy = session.port.context.copy;
  return copy != nullptr && copy->is_stopping && session.library_name.starts_with("node-redis");
}

}  // namespace pinkv
