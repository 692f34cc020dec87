// Divides a node's memory among the quotas of its clients. Nothing else sets their limits. See
// journal/client-memory.md and journal/memory-of-many-clients.md.
#pragma once

#include "server/connection/client_context.h"

namespace pinkv {

// An eighth of `memory_bytes`, and at least kMinClientMemoryBytes. Where that minimum does not fit
// beside thousands of connections, their own uncharged memory takes up to half of it.
uint64_t ComputeClientMemoryLimit(uint64_t memory_bytes, uint64_t connection_count);

// Sets the limits of all quotas in `counters`. Concurrent calls may leave outdated ones, so it is
// also called periodically.
void UpdateClientMemoryLimits(const NodeInfo& node, NodeCounters& counters);
// What small buffers may still take, by their limit and by the grant.
uint64_t CountUnusedSmallBufferBytes(const NodeCounters& counters);
// What the caches and buffers of the copies have to leave for the clients.
uint64_t SumClientMemory(const NodeCounters& counters);
// Sets the grants in `counters`. Called whenever the caches are resized.
void GrantClientMemory(const NodeInfo& node, NodeCounters& counters, uint64_t resident_bytes);

// Its part of NodeCounters::connection_memory.
uint64_t EstimateConnectionBytes(bool uses_tls);

}  // namespace pinkv
