#include "server/memory_budget.h"

#include <algorithm>
#include <numeric>

#include "server/node_loop.h"

namespace pinkv {
namespace {

constexpr uint64_t kFixedReserveBytes = 24 * kMiB;
constexpr uint64_t kReservePercent = 15;
// The rest of the copies' memory stays available for their write buffers and caches.
constexpr uint64_t kMaxIndexPercent = 90;
constexpr Duration kBalanceInterval = 500ms;

Task<uint64_t> SumIndexMemory(NodeLoop& loop) {
  uint64_t index_bytes = 0;
  for (const auto& [shard, copy] : loop.open_copies) {
    index_bytes += copy->store.GetStatistics().index_memory_bytes;
  }
  co_return index_bytes;
}

Task<Status> ApplyMemoryShare(NodeLoop& loop, MemoryShare share) {
  for (const auto& [shard, copy] : loop.open_copies) {
    Store& store = copy->store;
    store.SetMemoryBudget(store.GetStatistics().index_memory_bytes + share.share_bytes);
    store.SetIndexMemoryExhausted(share.is_exhausted);
  }
  co_return {};
}

}  // namespace

MemoryShare ComputeMemoryShare(uint64_t limit_bytes, uint64_t total_index_bytes,
                               size_t copy_count) {
  const uint64_t reserve_bytes =
      std::min(limit_bytes / 2, kFixedReserveBytes + limit_bytes / 100 * kReservePercent);
  const uint64_t usable_bytes = limit_bytes - reserve_bytes;
  const uint64_t max_index_bytes = usable_bytes / 100 * kMaxIndexPercent;
  const uint64_t free_bytes = usable_bytes - std::min(total_index_bytes, max_index_bytes);
  return {.share_bytes = free_bytes / std::max<size_t>(copy_count, 1),
          .is_exhausted = total_index_bytes >= max_index_bytes};
}

Task<> BalanceMemory(NodeLoop& control_loop) {
  while (true) {
    co_await control_loop.runtime.Sleep(kBalanceInterval);
    const auto index_bytes = co_await control_loop.CallOnAllLoops<uint64_t>(SumIndexMemory);
    const MemoryShare share = ComputeMemoryShare(
        control_loop.node.options.memory_bytes, std::reduce(index_bytes.begin(), index_bytes.end()),
        control_loop.closed_copy_details.size());
    co_await control_loop.CallOnAllLoops<Status>(
        [share](NodeLoop& loop) { return ApplyMemoryShare(loop, share); });
  }
}

}  // namespace pinkv
