// Paces a node's background I/O, so that it leaves room for commits.
#pragma once

#include <cstdint>
#include <mutex>

#include "io/runtime.h"

namespace pinkv {

// In order of decreasing priority.
enum class WorkClass {
  kFlush,   // Checkpoint output. Client writes stall if it falls behind.
  kRepair,  // A transfer that restores a missing copy.
  kCompaction,
  kRebalance,    // Any other sync or migration.
  kMaintenance,  // Verification and file deletion.
};

// The largest single background read, write or send.
inline constexpr uint64_t kBackgroundStepBytes = 256 * kKiB;

// One per node, shared by its event loops. Thread-safe.
class BackgroundScheduler {
 public:
  // `max_transfer_bytes_per_second` limits kRepair plus kRebalance; 0 means no ceiling.
  explicit BackgroundScheduler(uint64_t max_transfer_bytes_per_second = 0);

  // Waits until the caller may move `byte_count` bytes. Always yields to the event loop.
  Task<> Acquire(Runtime& runtime, WorkClass work_class, uint64_t byte_count);

  // The record log calls it with the latency of each of its writes.
  void ReportCommitLatency(Runtime& runtime, Duration latency);

 private:
  const uint64_t max_transfer_bytes_per_second_;
  std::mutex mutex_;
  MonotonicTime next_transfer_time_;
};

}  // namespace pinkv
