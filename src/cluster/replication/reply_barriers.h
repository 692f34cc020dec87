// Holds a primary's replies until the state that they reveal is committed and its epoch confirmed.
//
// A barrier outlives its epoch: the shard's later log shows whether its records survived, so a
// change of primary rarely leaves a write's outcome unknown.
#pragma once

#include "base/latency_histogram.h"
#include "storage/store/store_view.h"

namespace pinkv {

// What must hold before a reply computed on the primary is sent.
struct ReplyBarrier {
  Epoch epoch;
  LogAddress address;  // Committed, and applied while the copy leads the epoch.
  uint64_t round = 0;  // Confirmed by another voter.
  // Unless 0, the ShardClock::time_version that the reply depends on. Current and uncontradicted.
  uint64_t time_version = 0;
  UnixMillis valid_until = 0;  // Unless 0, a later version passes too, until this time.
};

enum class BarrierState {
  kPending,
  kPassed,
  // The copy lost the primary role or its quorum, or used an outdated time. A write's outcome is
  // unknown: close the connection without a reply. A request without writes may be redirected.
  kFailed,
  // A committed later epoch starts before the address, so a write that ends there never commits.
  kDiscarded,
};

class ReplyBarriers {
 public:
  ReplyBarriers(Executor& executor, StoreView& store);

  // The copy leads `epoch` from BeginEpoch to EndEpoch. Rounds start at 1 in each epoch.
  void BeginEpoch(Epoch epoch);
  void ConfirmRound(uint64_t round);
  void EndEpoch();

  BarrierState GetState(const ReplyBarrier& barrier) const;
  // Never returns kPending: after `timeout` the barrier counts as kFailed.
  Task<BarrierState> Wait(ReplyBarrier barrier, Duration timeout);
  bool has_waiters() const { return !waiters_.empty(); }
  const LatencyHistogram& wait_times() const { return wait_times_; }

 private:
  struct BarrierWaiter;

  // GetState without the condition on the time.
  BarrierState GetLogState(const ReplyBarrier& barrier) const;
  Task<> WatchClock();
  Task<> WatchAppliedAddress();
  Task<> ExpireWaiters();
  void WakeResolvedWaiters();

  Executor& executor_;
  StoreView& store_;
  Epoch epoch_;
  bool is_leading_ = false;
  uint64_t confirmed_round_ = 0;
  LatencyHistogram wait_times_;
  IntrusiveList<Waiter> waiters_;
  // No waiter has an earlier deadline. A timer for each would cost several cache misses.
  MonotonicTime timer_deadline_ = kNoDeadline;
  Notifier timer_changed_;
  TaskScope scope_;
};

}  // namespace pinkv
