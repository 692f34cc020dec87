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

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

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

void UpdateClientMemoryLimit(const NodeInfo& node, NodeCounters& counters) {
  counters.client_memory.set_limit_bytes(
      ComputeClientMemoryLimit(node.memory_limit_bytes, counters.open_connection_count));
}

}  // namespace pinkv
