// Counts the disk operations that the event loops of the process submit. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace pinkv {

class DiskOperationCounter {
 public:
  static void Add(uint64_t count) { count_.fetch_add(count, std::memory_order_relaxed); }
  static uint64_t Read() { return count_.load(std::memory_order_relaxed); }

 private:
  // NOLINTNEXTLINE(readability-identifier-naming)
  static inline std::atomic<uint64_t> count_ = 0;
};

}  // namespace pinkv
