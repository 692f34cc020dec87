#include "server/connection/client_memory.h"

#include <algorithm>

namespace pinkv {
namespace {

// A connection's session and tasks, its read-ahead, and its buffers below the smallest charge.
constexpr uint64_t kBytesPerConnection = 12 * kKiB;
// An idle node, small buffers beyond the limit, and the free heap memory of a burst. It includes
// the first kReservedConnectionCount connections.
constexpr uint64_t kReservedBytes = 112 * kMiB;
constexpr uint64_t kReservedConnectionCount = 1000;
// So much is always granted, out of what the caches leave for bursts.
constexpr uint64_t kSmallBufferGrantDivisor = 32;
constexpr uint64_t kMinGrantBytes = kMiB;
constexpr uint64_t kMinConnectionMemoryBytes = 8 * kMiB;

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

// Two small replies of a connection are one large buffer, so one grant covers both kinds.
uint64_t SumBufferMemory(const NodeCounters& counters) {
  return counters.client_memory.used_bytes() + counters.small_buffer_memory.used_bytes();
}

}  // namespace

uint64_t ComputeClientMemoryLimit(uint64_t memory_bytes, uint64_t connection_count) {
  const uint64_t connection_bytes =
      SubtractSaturating(connection_count, kReservedConnectionCount) * kBytesPerConnection;
  const uint64_t spare_bytes =
      SubtractSaturating(memory_bytes, kReservedBytes + kMinClientMemoryBytes);
  const uint64_t excess_bytes = SubtractSaturating(connection_bytes, spare_bytes);
  return std::max(memory_bytes / 8,
                  kMinClientMemoryBytes - std::min(excess_bytes, kMinClientMemoryBytes / 2));
}

void UpdateClientMemoryLimits(const NodeInfo& node, NodeCounters& counters) {
  const uint64_t memory_bytes = node.memory_limit_bytes;
  const uint64_t free_bytes = SubtractSaturating(memory_bytes, counters.index_bytes);
  counters.client_memory.set_limit_bytes(
      ComputeClientMemoryLimit(memory_bytes, counters.open_connection_count));
  counters.write_memory.set_limit_bytes(std::max(kMinWriteMemoryBytes, memory_bytes / 8));
  counters.small_buffer_memory.set_limit_bytes(
      std::max(kMinSmallBufferMemoryBytes, free_bytes / 12));
  counters.connection_memory.set_limit_bytes(std::max(kMinConnectionMemoryBytes, free_bytes / 3));
}

uint64_t CountUnusedSmallBufferBytes(const NodeCounters& counters) {
  const MemoryQuota& quota = counters.small_buffer_memory;
  return std::min(SubtractSaturating(quota.limit_bytes(), quota.used_bytes()),
                  SubtractSaturating(counters.granted_buffer_bytes, SumBufferMemory(counters)));
}

uint64_t SumClientMemory(const NodeCounters& counters) {
  return SumBufferMemory(counters) + counters.connection_memory.used_bytes();
}

// A reply is in two buffers for a moment, and leaves free heap memory behind.
void GrantClientMemory(const NodeInfo& node, NodeCounters& counters, uint64_t resident_bytes) {
  const uint64_t headroom_bytes = SubtractSaturating(node.memory_limit_bytes, resident_bytes);
  counters.granted_buffer_bytes = std::max(
      SumBufferMemory(counters) + std::max(headroom_bytes / 8, kMinGrantBytes),
      std::min(node.memory_limit_bytes / kSmallBufferGrantDivisor, kMinSmallBufferMemoryBytes));
  counters.granted_connection_bytes =
      counters.connection_memory.used_bytes() + std::max(headroom_bytes / 4, kMinGrantBytes);
}

uint64_t EstimateConnectionBytes(bool uses_tls) { return uses_tls ? 32 * kKiB : 8 * kKiB; }

}  // namespace pinkv
