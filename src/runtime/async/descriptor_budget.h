// The division of a process's descriptors among data files, clients and everything else.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace pinkv {

// Shared by the event loops of a process.
struct DescriptorBudget {
  // Reserves a part of `process_limit` for peers, etcd and state files.
  void SetProcessLimit(size_t process_limit) {
    constexpr size_t kMaxReservedCount = 2048;
    const size_t reserved_count = std::min(process_limit / 4, kMaxReservedCount);
    limit = process_limit / 2;
    shared_limit = process_limit - reserved_count;
    pending_limit = reserved_count / 4;
  }

  // Data files open on demand, so clients may take the part of `limit` that no file uses, down to
  // half of it. The log grows into that half.
  bool CanAdmitClient() const {
    return client_count + std::max<size_t>(open_count + segment_count, limit / 2) < shared_limit;
  }
  bool IsSharedLimitReached() const {
    return open_count + segment_count + client_count >= shared_limit;
  }

  // Immutable data files.
  std::atomic<size_t> limit = SIZE_MAX;
  std::atomic<size_t> open_count = 0;
  std::atomic<size_t> cache_count = 0;  // Of the DescriptorCaches that share it.

  std::atomic<size_t> shared_limit = SIZE_MAX;  // For the sum of `open_count` and the next two.
  std::atomic<size_t> segment_count = 0;        // Log segments, which stay open.
  std::atomic<size_t> client_count = 0;

  // The connections in every PendingConnections, which are part of the reserve.
  std::atomic<size_t> pending_limit = SIZE_MAX;
  std::atomic<size_t> pending_count = 0;
};

struct CounterDecrementer {
  void operator()(std::atomic<size_t>* counter) const { --*counter; }
};
using CountedDescriptor = std::unique_ptr<std::atomic<size_t>, CounterDecrementer>;

// Increments `counter` for the lifetime of the result.
inline CountedDescriptor CountDescriptor(std::atomic<size_t>& counter) {
  ++counter;
  return CountedDescriptor(&counter);
}

}  // namespace pinkv
