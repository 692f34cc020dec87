// Divides a node's memory limit among its copies.
#pragma once

#include <cstddef>
#include <cstdint>

#include "io/task.h"

namespace pinkv {

class NodeLoop;

// A copy's budget is the size of its own indexes plus an equal share of what all indexes leave.
struct MemoryShare {
  uint64_t share_bytes = 0;
  bool is_exhausted = false;  // The indexes must not grow further.
};

// Part of `limit_bytes` is reserved for connections, transfers, code and allocator overhead.
// `correction_bytes` are withheld from the shares too, down to a minimum.
MemoryShare ComputeMemoryShare(uint64_t limit_bytes, uint64_t total_index_bytes, size_t copy_count,
                               uint64_t correction_bytes = 0);

// The next correction, for memory that the budgets do not count. It rises quickly while
// `resident_bytes` exceeds 85% of the limit, and otherwise falls slowly.
uint64_t AdjustMemoryCorrection(uint64_t correction_bytes, uint64_t limit_bytes,
                                uint64_t resident_bytes);

// Keeps the budgets of the open copies current. Runs on the control loop and never returns.
Task<> BalanceMemory(NodeLoop& control_loop);

}  // namespace pinkv
