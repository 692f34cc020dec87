// Replaces a primary that keeps its log streams open, but cannot open or accept a connection. No
// replica suspects it, and its own requests for a takeover do not arrive.
#pragma once

#include "cluster/election/replicator.h"
#include "runtime/security/tls_context.h"

namespace pinkv {

// Makes this replica take over if the primary's node stays lost, or, unless `tls` is null, if its
// certificate prevents new connections to it. It does so only if the other voters that it reaches
// suffice for a new epoch. Never returns.
Task<> ReplaceUnreachablePrimary(CopyContext& context, const Replicator& replicator,
                                 SharedTlsContext tls);

}  // namespace pinkv
