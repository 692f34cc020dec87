#include "cluster/replication/reply_barriers.h"

#include <algorithm>

namespace pinkv {

// Store::Commit has no notification of its own.
constexpr Duration kCommitPollInterval = 5ms;

struct ReplyBarriers::BarrierWaiter : Waiter {
  using Waiter::Waiter;
  ReplyBarrier barrier;
  MonotonicTime deadline;
};

ReplyBarriers::ReplyBarriers(Executor& executor, StoreView& store)
    : executor_(executor), store_(store), timer_changed_(executor), scope_(executor) {
  scope_.Spawn(ExpireWaiters());
  scope_.Spawn(WatchAppliedAddress());
  scope_.Spawn(WatchClock());
}

void ReplyBarriers::BeginEpoch(Epoch epoch) {
  epoch_ = epoch;
  is_leading_ = true;
  confirmed_round_ = 0;
}

void ReplyBarriers::ConfirmRound(uint64_t round) {
  if (round <= confirmed_round_) return;
  confirmed_round_ = round;
  WakeResolvedWaiters();
}

void ReplyBarriers::EndEpoch() {
  is_leading_ = false;
  store_.progress().NotifyAll();
  WakeResolvedWaiters();
}

BarrierState ReplyBarriers::GetState(const ReplyBarrier& barrier) const {
  const BarrierState state = GetLogState(barrier);
  if (state != BarrierState::kPassed || barrier.time_version == 0) return state;
  ShardClock& clock = store_.clock();
  const bool is_current = barrier.time_version == clock.time_version();
  if (!is_current && barrier.valid_until == 0) return BarrierState::kFailed;
  if (clock.is_contradicted()) return BarrierState::kPending;
  if (is_current) return BarrierState::kPassed;
  const std::optional<UnixMillis> time =
      clock.ReadAgreedTime().or_else([&] { return clock.GetMaxTime(); });
  if (!time) return BarrierState::kPending;
  return *time < barrier.valid_until ? BarrierState::kPassed : BarrierState::kFailed;
}

BarrierState ReplyBarriers::GetLogState(const ReplyBarrier& barrier) const {
  const bool is_confirmed = barrier.round <= (barrier.epoch == epoch_ ? confirmed_round_ : 0);
  if (is_leading_ && barrier.epoch == epoch_) [[likely]] {
    return is_confirmed && barrier.address <= store_.applied().address ? BarrierState::kPassed
                                                                       : BarrierState::kPending;
  }
  if (!is_confirmed || store_.state() != StoreState::kComplete) return BarrierState::kFailed;

  // The barrier's epoch was activated, so the committed log has it, up to the next epoch's start.
  // Applying it would take the local disk, whose failure may have ended the epoch.
  const LogAddress committed = store_.commit_address();
  const auto& starts = store_.log().history().starts;
  const auto next = std::ranges::upper_bound(starts, barrier.epoch, {}, &EpochStart::epoch);
  if (next != starts.end() && next->address < std::min(barrier.address, committed)) {
    return BarrierState::kDiscarded;
  }
  return barrier.address <= committed ? BarrierState::kPassed : BarrierState::kPending;
}

Task<BarrierState> ReplyBarriers::Wait(ReplyBarrier barrier, Duration timeout) {
  if (GetState(barrier) == BarrierState::kPending) {
    const MonotonicTime start = executor_.Now();
    BarrierWaiter waiter(executor_, &waiters_);
    waiter.barrier = barrier;
    waiter.deadline = start + timeout;
    if (waiter.deadline < timer_deadline_) {
      timer_deadline_ = waiter.deadline;
      timer_changed_.NotifyAll();
    }
    if (!is_leading_ && !has_waiters()) store_.progress().NotifyAll();
    co_await waiter;
    wait_times_.Add(executor_.Now() - start);
  }
  const BarrierState state = GetState(barrier);
  co_return state == BarrierState::kPending ? BarrierState::kFailed : state;
}

Task<> ReplyBarriers::WatchClock() {
  while (true) {
    co_await store_.clock().changed().Wait();
    WakeResolvedWaiters();
  }
}

Task<> ReplyBarriers::WatchAppliedAddress() {
  const auto get_passed_address = [this] {
    return is_leading_ ? store_.applied().address : store_.commit_address();
  };
  while (true) {
    WakeResolvedWaiters();
    const LogAddress address = get_passed_address();
    while (get_passed_address() == address) {
      const bool awaits_commit = !is_leading_ && has_waiters();
      co_await store_.progress().Wait(awaits_commit ? executor_.Now() + kCommitPollInterval
                                                    : kNoDeadline);
    }
  }
}

Task<> ReplyBarriers::ExpireWaiters() {
  while (true) {
    if (co_await timer_changed_.Wait(timer_deadline_)) continue;
    timer_deadline_ = kNoDeadline;
    for (auto next = waiters_.begin(); next != waiters_.end();) {
      auto& waiter = static_cast<BarrierWaiter&>(*next++);
      if (waiter.deadline <= executor_.Now()) {
        executor_.Wake(waiter);
      } else {
        timer_deadline_ = std::min(timer_deadline_, waiter.deadline);
      }
    }
  }
}

void ReplyBarriers::WakeResolvedWaiters() {
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    auto& waiter = static_cast<BarrierWaiter&>(*next++);
    if (GetState(waiter.barrier) != BarrierState::kPending) executor_.Wake(waiter);
  }
}

}  // namespace pinkv
