// The conditions that say whether a copy serves writes, and whether it could succeed its primary.
// See journal/health.md.
#pragma once

#include "server/connection/client_context.h"

namespace pinkv {

// Maintains writes_stalled, writes_refused and connections_refused. Never returns.
Task<> MonitorWrites(Runtime& runtime, ServedCopy& copy);

// Maintains replica_unreachable. Never returns.
Task<> MonitorOtherReplicas(CopyContext& context, const Replicator& replicator);

}  // namespace pinkv
