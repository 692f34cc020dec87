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
};

// One buffer's part of a quota. Sizes are rounded down to kStepBytes, so a small buffer is never
// refused and never touches the shared counter.
class MemoryReservation {
 public:
  static constexpr uint64_t kStepBytes = 64 * kKiB;

  explicit MemoryReservation(MemoryQuota& quota) : quota_(quota) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { Resize(0); }

  MemoryQuota& quota() const { return quota_; }
  bool empty() const { return size_bytes_ == 0; }

  // Accounts for memory that is already in use, even past the limit.
  void Resize(uint64_t size_bytes) {
    size_bytes -= size_bytes % kStepBytes;
    if (size_bytes != size_bytes_) quota_.used_bytes_ += size_bytes - size_bytes_;
    size_bytes_ = size_bytes;
  }

  // Changes nothing and returns false if growth would exceed the limit.
  bool TryResize(uint64_t size_bytes) {
    const uint64_t previous_bytes = size_bytes_;
    Resize(size_bytes);
    if (size_bytes_ <= previous_bytes || quota_.used_bytes_ <= quota_.limit_bytes_) return true;
    Resize(previous_bytes);
    return false;
  }

  // The error for a failed TryResize. `subject` names the buffer's content.
  std::unexpected<Error> MakeRefusal(std::string_view subject) const {
    return MakeError(ErrorCode::kLimitExceeded,
                     "{} does not fit in the node's client memory limit of {} bytes", subject,
                     quota_.limit_bytes());
  }

 private:
  MemoryQuota& quota_;
  uint64_t size_bytes_ = 0;
};

}  // namespace pinkv
