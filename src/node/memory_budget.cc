#include "node/memory_budget.h"

#include <algorithm>
#include <numeric>

#include "admin/node_loop.h"
#include "base/debounced_condition.h"

namespace pinkv {
namespace {

constexpr uint64_t kFixedReserveBytes = 24 * kMiB;
constexpr uint64_t kReservePercent = 15;
// The rest of the copies' memory stays available for their write buffers and caches.
constexpr uint64_t kMaxIndexPercent = 90;
constexpr uint64_t kTargetResidentPercent = 85;
constexpr Duration kBalanceInterval = 500ms;
// Applies once the process uses more than half of its limit.
constexpr Duration kShortBalanceInterval = 100ms;

constexpr uint64_t kHighClientMemoryPercent = 95;
constexpr Duration kHighClientMemoryDelay = 2s;

Status CheckIndexMemory(MemoryShare share, uint64_t index_bytes, uint64_t limit_bytes) {
  if (!share.is_exhausted) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "the indexes take {} bytes and memory is {}, so no primary on this node accepts "
                   "more data",
                   index_bytes, limit_bytes);
}

Status CheckClientMemory(const MemoryQuota& quota) {
  if (quota.used_bytes() < quota.limit_bytes() / 100 * kHighClientMemoryPercent) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "clients use {} of {} bytes, so large requests and replies are refused",
                   quota.used_bytes(), quota.limit_bytes());
}

Task<uint64_t> SumIndexMemory(NodeLoop& loop) {
  uint64_t index_bytes = 0;
  for (const auto& [shard, copy] : loop.open_copies) {
    index_bytes += copy->store.GetIndexMemoryBytes();
  }
  co_return index_bytes;
}

Task<Status> ApplyMemoryShare(NodeLoop& loop, MemoryShare share) {
  for (const auto& [shard, copy] : loop.open_copies) {
    Store& store = copy->store;
    store.SetMemoryBudget(store.GetIndexMemoryBytes() + share.share_bytes);
    store.SetIndexMemoryExhausted(share.is_exhausted);
  }
  co_return {};
}

}  // namespace

MemoryShare ComputeMemoryShare(uint64_t limit_bytes, uint64_t total_index_bytes, size_t copy_count,
                               uint64_t correction_bytes) {
  const uint64_t reserve_bytes =
      std::min(limit_bytes / 2, kFixedReserveBytes + limit_bytes / 100 * kReservePercent);
  const uint64_t usable_bytes = limit_bytes - reserve_bytes;
  const uint64_t max_index_bytes = usable_bytes / 100 * kMaxIndexPercent;
  const uint64_t free_bytes =
      usable_bytes - std::min(total_index_bytes + correction_bytes, max_index_bytes);
  return {.share_bytes = free_bytes / std::max<size_t>(copy_count, 1),
          .is_exhausted = total_index_bytes >= max_index_bytes};
}

uint64_t AdjustMemoryCorrection(uint64_t correction_bytes, uint64_t limit_bytes,
                                uint64_t resident_bytes) {
  const uint64_t target_bytes = limit_bytes / 100 * kTargetResidentPercent;
  if (resident_bytes > target_bytes) {
    return std::min(correction_bytes + (resident_bytes - target_bytes) / 2, target_bytes);
  }
  return correction_bytes - std::min(correction_bytes, (target_bytes - resident_bytes) / 32);
}

Task<> BalanceMemory(NodeLoop& control_loop) {
  NodeState& node = control_loop.node;
  const ConditionScope scope = node.conditions.GetNodeScope();
  DebouncedCondition memory_full(scope, "memory_full", Severity::kUnhealthy);
  DebouncedCondition client_memory_full(scope, "client_memory_full", Severity::kWarning,
                                        kHighClientMemoryDelay);
  const uint64_t limit_bytes = node.options.memory_bytes;
  uint64_t correction_bytes = 0;
  while (true) {
    co_await control_loop.runtime.Sleep(
        node.resident_bytes > limit_bytes / 2 ? kShortBalanceInterval : kBalanceInterval);
    correction_bytes = AdjustMemoryCorrection(correction_bytes, limit_bytes, node.resident_bytes);
    const auto index_bytes = co_await control_loop.CallOnAllLoops<uint64_t>(SumIndexMemory);
    const uint64_t total_index_bytes = std::reduce(index_bytes.begin(), index_bytes.end());
    const MemoryShare share =
        ComputeMemoryShare(limit_bytes, total_index_bytes, control_loop.closed_copy_details.size(),
                           correction_bytes + node.counters.client_memory.used_bytes());
    const MonotonicTime now = control_loop.runtime.Now();
    memory_full.AddSample(now, CheckIndexMemory(share, total_index_bytes, limit_bytes));
    client_memory_full.AddSample(now, CheckClientMemory(node.counters.client_memory));
    co_await control_loop.CallOnAllLoops<Status>(
        [share](NodeLoop& loop) { return ApplyMemoryShare(loop, share); });
  }
}

}  // namespace pinkv
