#include "storage/store/uncommitted_member_limiter.h"

#include <algorithm>
#include <utility>

#include "storage/store/store.h"

namespace pinkv {
namespace {

struct ClassLimits {
  uint64_t max_bytes;
  uint64_t buffer_bytes_per_permit;
  uint64_t min_permit_count;
};

// The last class is bounded by the limits of one transaction.
constexpr ClassLimits kClassLimits[] = {{128 * kKiB, 512 * kKiB, 32},
                                        {kMiB, 4 * kMiB, 8},
                                        {8 * kMiB, 16 * kMiB, 2},
                                        {UINT64_MAX, 32 * kMiB, 1}};

}  // namespace

struct UncommittedMemberLimiter::PermitWaiter : Waiter {
  PermitWaiter(Executor& executor, SizeClass& size_class, StagingReservation& reservation)
      : Waiter(executor, &size_class.waiters), reservation(reservation) {}

  StagingReservation& reservation;
};

UncommittedMemberLimiter::SizeClass& UncommittedMemberLimiter::FindClass(uint64_t size_bytes) {
  const ClassLimits* limits =
      std::ranges::lower_bound(kClassLimits, size_bytes, {}, &ClassLimits::max_bytes);
  SizeClass& size_class = classes_[limits - kClassLimits];
  size_class.max_bytes = limits->max_bytes;
  size_class.permit_count =
      std::max(limits->min_permit_count,
               store_.GetMemoryUsage().buffer_bytes / limits->buffer_bytes_per_permit);
  GrantPermits(size_class);
  return size_class;
}

// The reservation owns the permit before its task resumes, so a cancellation cannot lose it.
void UncommittedMemberLimiter::GrantPermits(SizeClass& size_class) {
  while (!size_class.waiters.empty() && size_class.HasFreePermit()) {
    auto& waiter = static_cast<PermitWaiter&>(size_class.waiters.front());
    waiter.reservation.TakePermit(size_class);
    executor_.Wake(waiter);
  }
}

bool StagingReservation::TryResize(uint64_t size_bytes) {
  if (Covers(size_bytes)) return true;
  const WriteThrottle& throttle = limiter_->store_.throttle();
  if (throttle.AreMemberWritesDelayed() || throttle.IsSpillDelayed()) return false;
  UncommittedMemberLimiter::SizeClass& size_class = limiter_->FindClass(size_bytes);
  if (size_class.used_count >= size_class.permit_count * (may_overcommit_ ? 2 : 1)) return false;
  TakePermit(size_class);
  return true;
}

Task<> StagingReservation::Acquire(uint64_t size_bytes) {
  Release();
  UncommittedMemberLimiter::SizeClass& size_class = limiter_->FindClass(size_bytes);
  if (size_class.HasFreePermit()) co_return TakePermit(size_class);
  co_await UncommittedMemberLimiter::PermitWaiter(limiter_->executor_, size_class, *this);
}

void StagingReservation::TakePermit(UncommittedMemberLimiter::SizeClass& size_class) {
  Release();
  may_overcommit_ = false;
  class_ = &size_class;
  ++size_class.used_count;
}

void StagingReservation::ReleasePermit() {
  UncommittedMemberLimiter::SizeClass& size_class = *std::exchange(class_, nullptr);
  --size_class.used_count;
  limiter_->GrantPermits(size_class);
}

}  // namespace pinkv
