// Bounds the buffers of the concurrent reads that requests make. They wait in arrival order.
#pragma once

#include <cstdint>

#include "runtime/async/executor.h"

namespace pinkv {

class ReadMemoryLimiter {
 public:
  // An awaiter that holds its bytes from the end of the wait until its destruction.
  class Permit;

  // A larger request passes alone.
  ReadMemoryLimiter(Executor& executor, uint64_t limit_bytes)
      : executor_(executor), limit_bytes_(limit_bytes) {}

  // Of the permits that exist, whether they wait or not.
  uint64_t permit_count() const { return permit_count_; }
  // Cumulative. The difference is that of the existing permits.
  uint64_t requested_bytes() const { return requested_bytes_; }
  uint64_t released_bytes() const { return released_bytes_; }

 private:
  bool HasRoom(uint64_t size_bytes) const {
    return granted_bytes_ == 0 || granted_bytes_ + size_bytes <= limit_bytes_;
  }

  Executor& executor_;
  const uint64_t limit_bytes_;
  uint64_t granted_bytes_ = 0;
  uint64_t permit_count_ = 0;
  uint64_t requested_bytes_ = 0;
  uint64_t released_bytes_ = 0;
  IntrusiveList<Waiter> waiters_;
};

class ReadMemoryLimiter::Permit : public Waiter {
 public:
  Permit(ReadMemoryLimiter& limiter, uint64_t size_bytes)
      : Waiter(limiter.executor_, &limiter.waiters_), limiter_(limiter), size_bytes_(size_bytes) {
    ++limiter_.permit_count_;
    limiter_.requested_bytes_ += size_bytes_;
    if (limiter_.waiters_.empty()) TryGrant();
  }
  ~Permit() {
    unlink();
    --limiter_.permit_count_;
    limiter_.released_bytes_ += size_bytes_;
    if (is_granted_) limiter_.granted_bytes_ -= size_bytes_;
    IntrusiveList<Waiter>& waiters = limiter_.waiters_;
    while (!waiters.empty() && static_cast<Permit&>(waiters.front()).TryGrant()) {
      limiter_.executor_.Wake(waiters.front());
    }
  }

  // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): co_await uses the static type.
  bool await_ready() const noexcept { return is_granted_; }

 private:
  bool TryGrant() {
    is_granted_ = limiter_.HasRoom(size_bytes_);
    if (is_granted_) limiter_.granted_bytes_ += size_bytes_;
    return is_granted_;
  }

  ReadMemoryLimiter& limiter_;
  const uint64_t size_bytes_;
  bool is_granted_ = false;
};

}  // namespace pinkv
