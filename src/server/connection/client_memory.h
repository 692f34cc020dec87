// The limit of a node's client memory. See journal/client-memory.md.
#pragma once

#include "server/connection/client_context.h"

namespace pinkv {

// An eighth of `memory_bytes`, and at least kMinClientMemoryBytes. Where that minimum does not fit
// beside thousands of connections, their own uncharged memory takes up to half of it.
uint64_t ComputeClientMemoryLimit(uint64_t memory_bytes, uint64_t connection_count);

// Applies that limit. Concurrent calls may leave an outdated one, so it is also called
// periodically.
void UpdateClientMemoryLimit(const NodeInfo& node, NodeCounters& counters);

}  // namespace pinkv
