// Bounds the memory that a primary's running transactions take for staged members.
//
// A transaction holds one permit of its size class. Each class has its own permits, so long
// transactions delay only those of a similar size.
// Invariant: nothing waits for a permit while it holds a permit, a lock or a staged record, and
// nothing waits for a lock while it holds a permit.
#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"
#include "runtime/async/executor.h"
#include "runtime/async/task.h"

namespace pinkv {

// A transaction that stages at most this much needs no permit.
inline constexpr uint64_t kMaxUnreservedStagingBytes = 32 * kKiB;
// The same for members that its arguments did not predict. It covers the conversion of an inline
// collection, which any small write can cause.
inline constexpr uint64_t kMaxUnpredictedStagingBytes = 128 * kKiB;
// The same for a transaction that spills. It can run for minutes, but stages little at a time.
inline constexpr uint64_t kMaxSpillingStagingBytes = kMiB;

// A member is in the write set, in its undo queue and in up to two orderings of the memtable.
constexpr uint64_t EstimateStagingBytes(uint64_t member_count, uint64_t record_bytes) {
  return 192 * member_count + 4 * record_bytes;
}

class StagingReservation;
class Store;

class UncommittedMemberLimiter {
 public:
  UncommittedMemberLimiter(Executor& executor, Store& store) : executor_(executor), store_(store) {}

 private:
  friend class StagingReservation;
  struct PermitWaiter;

  // Invariant: `waiters` is empty while a permit is free.
  struct SizeClass {
    bool HasFreePermit() const { return used_count < permit_count; }

    uint64_t max_bytes = 0;
    uint64_t permit_count = 0;
    uint64_t used_count = 0;
    IntrusiveList<Waiter> waiters;
  };

  // Also adapts its permit count to the store's memory budget. Held permits stay valid.
  SizeClass& FindClass(uint64_t size_bytes);
  void GrantPermits(SizeClass& size_class);

  Executor& executor_;
  Store& store_;
  std::array<SizeClass, 4> classes_;
};

// Holds at most one permit, across the attempts of a request. Its limiter outlives it.
class StagingReservation {
 public:
  // `limiter` may be null if the reservation never grows.
  explicit StagingReservation(UncommittedMemberLimiter* limiter) : limiter_(limiter) {}
  StagingReservation(const StagingReservation&) = delete;
  StagingReservation& operator=(const StagingReservation&) = delete;
  ~StagingReservation() { Release(); }

  bool Covers(uint64_t size_bytes) const {
    return size_bytes <= (class_ != nullptr ? class_->max_bytes : kMaxUnreservedStagingBytes);
  }
  // For a running transaction. Changes nothing and returns false if it needs another permit and
  // none is free, or the throttle delays writes: the transaction may have passed it long before.
  bool TryResize(uint64_t size_bytes);
  // Releases the held permit, and waits for one that covers `size_bytes`, in arrival order.
  Task<> Acquire(uint64_t size_bytes);
  void Release() {
    if (class_ != nullptr) [[unlikely]]
      ReleasePermit();
  }
  // Releases the held permit before a wait for locks. The next TryResize may then use twice the
  // permits of its class: a request on a busy key would rarely find its lock and a permit free.
  void ReleaseForLockWait() {
    may_overcommit_ |= class_ != nullptr;
    Release();
  }

 private:
  friend class UncommittedMemberLimiter;

  void TakePermit(UncommittedMemberLimiter::SizeClass& size_class);
  void ReleasePermit();

  UncommittedMemberLimiter* limiter_;
  UncommittedMemberLimiter::SizeClass* class_ = nullptr;
  bool may_overcommit_ = false;
};

}  // namespace pinkv
