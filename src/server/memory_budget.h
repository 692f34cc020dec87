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
MemoryShare ComputeMemoryShare(uint64_t limit_bytes, uint64_t total_index_bytes, size_t copy_count);

// Keeps the budgets of the open copies current. Runs on the control loop and never returns.
Task<> BalanceMemory(NodeLoop& control_loop);

}  // namespace pinkv
