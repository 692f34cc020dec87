// A bound on the total memory of many buffers, shared by all event loops of a node.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/result.h"
#include "base/units.h"

namespace pinkv {

class MemoryQuota {
 public:
  explicit MemoryQuota(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  uint64_t limit_bytes() const { return limit_bytes_; }
  // Existing reservations stay, even past a lower limit.
  void set_limit_bytes(uint64_t limit_bytes) { limit_bytes_ = limit_bytes; }
  uint64_t used_bytes() const { return used_bytes_; }

 private:
  friend class MemoryReservation;

  std::atomic<uint64_t> limit_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> small_buffer_bytes_ = 0;  // The part in reservations below kStepBytes.
};

// One buffer's part of a quota. Sizes are rounded down to a step, so a smaller buffer is never
// refused and never touches the shared counter.
class MemoryReservation {
 public:
  static constexpr uint64_t kStepBytes = 64 * kKiB;
  // For a buffer that every connection can hold indefinitely. Reservations below kStepBytes may
  // exceed the limit while their sum is an eighth of it at most, so large ones cannot starve them.
  static constexpr uint64_t kSmallStepBytes = 4 * kKiB;

  // `step_bytes` is one of the two above.
  explicit MemoryReservation(MemoryQuota& quota, uint64_t step_bytes = kStepBytes)
      : quota_(quota), step_mask_(step_bytes - 1) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { Resize(0); }

  MemoryQuota& quota() const { return quota_; }
  bool empty() const { return size_bytes_ == 0; }

  // Accounts for memory that is already in use, even past the limit.
  void Resize(uint64_t size_bytes) {
    size_bytes &= ~step_mask_;
    if (size_bytes == size_bytes_) return;
    quota_.used_bytes_ += size_bytes - size_bytes_;
    const uint64_t small_change = CountSmallBytes(size_bytes) - CountSmallBytes(size_bytes_);
    if (small_change != 0) quota_.small_buffer_bytes_ += small_change;
    size_bytes_ = size_bytes;
  }

  // Changes nothing and returns false if growth would exceed the limit by more than `excess_bytes`.
  bool TryResize(uint64_t size_bytes, uint64_t excess_bytes = 0) {
    const uint64_t previous_bytes = size_bytes_;
    Resize(size_bytes);
    if (size_bytes_ <= previous_bytes || quota_.used_bytes_ <= quota_.limit_bytes_) return true;
    if (excess_bytes > 0 && quota_.used_bytes_ <= quota_.limit_bytes_ + excess_bytes) return true;
    if (size_bytes_ < kStepBytes && quota_.small_buffer_bytes_ <= quota_.limit_bytes_ / 8)
      return true;
    Resize(previous_bytes);
    return false;
  }

  // The error for a failed TryResize. `subject` names the buffer's content.
  std::unexpected<Error> MakeRetryableError(std::string_view subject) const {
    return MakeError(ErrorCode::kLimitExceeded,
                     "{} does not fit in the node's client memory limit of {} bytes", subject,
                     quota_.limit_bytes());
  }

 private:
  static uint64_t CountSmallBytes(uint64_t size_bytes) {
    return size_bytes < kStepBytes ? size_bytes : 0;
  }

  MemoryQuota& quota_;
  uint64_t step_mask_;
  uint64_t size_bytes_ = 0;
};

}  // namespace pinkv
