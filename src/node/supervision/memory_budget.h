// Divides a node's memory limit among its copies. See journal/memory-shares.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/units.h"
#include "runtime/async/task.h"
#include "storage/store/memory_budget.h"

namespace pinkv {

class NodeLoop;

// A copy's buffers are sized from an equal share of what all indexes leave.
struct MemoryShare {
  uint64_t share_bytes = 0;
  bool is_exhausted = false;  // The indexes must not grow further.
  uint64_t index_headroom_bytes = 0;
};

// Part of `limit_bytes` is reserved for connections, transfers, code and allocator overhead.
// `correction_bytes` are withheld from the shares too, down to a minimum.
MemoryShare ComputeMemoryShare(uint64_t limit_bytes, uint64_t total_index_bytes, size_t copy_count,
                               uint64_t correction_bytes = 0);

// NodeRecord::max_copy_count, for copies with the mean of `index_bytes`, which has one element for
// each complete copy. It rises above `previous_count` only with a margin.
uint32_t ComputeMaxCopyCount(uint64_t limit_bytes, std::span<const uint64_t> index_bytes,
                             uint32_t previous_count);

// The resident size at which the caches stop growing. The rest of the limit is for bursts.
uint64_t ComputeResidentTarget(uint64_t limit_bytes);

// Gives the caches of all copies what the rest of the process leaves of the resident target.
class CachePool {
 public:
  explicit CachePool(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Takes effect at the next Update.
  void set_limit_bytes(uint64_t limit_bytes) { limit_bytes_ = limit_bytes; }
  // `usage` is the sum over all copies. `resident_bytes` is 0 if it is unknown.
  void Update(Duration elapsed, const MemoryUsage& usage, uint64_t client_bytes,
              uint64_t resident_bytes);
  uint64_t size_bytes() const { return size_bytes_; }
  // What the buffers have to give up, because the caches are at their minimum.
  uint64_t deficit_bytes() const { return deficit_bytes_; }

 private:
  uint64_t limit_bytes_;
  // Resident memory that no budget counts. It follows a rise at once and a fall slowly, because
  // evicted values return only through disk reads.
  uint64_t overhead_bytes_ = 0;
  uint64_t previous_resident_bytes_ = 0;
  uint64_t previous_index_bytes_ = 0;
  uint64_t previous_client_bytes_ = 0;
  uint64_t size_bytes_ = 0;
  uint64_t deficit_bytes_ = 0;
};

struct CacheDemand {
  bool is_primary = false;
  double requests_per_second = 0;
  uint64_t used_bytes = 0;
};

// The cache capacity of each copy. Busy copies get the most, and idle replicas enough to keep the
// hottest keys for a failover. A copy lends the others what it has not filled yet.
std::vector<uint64_t> DivideCachePool(uint64_t pool_bytes, std::span<const CacheDemand> demands);

// Keeps the budgets of the open copies current. Runs on the control loop and never returns.
Task<> BalanceMemory(NodeLoop& control_loop);

}  // namespace pinkv
