#include "cluster/replication/reply_barriers.h"

#include <algorithm>
#include <utility>

#include "base/memory_block.h"

namespace pinkv {

namespace {

// Store::Commit has no notification of its own.
constexpr Duration kCommitPollInterval = 5ms;
constexpr size_t kPrefetchDistance = 3;
constexpr ptrdiff_t kPrefetchedWatcherBytes = 6 * kCacheLineBytes;

class BarrierWaiter final : public BarrierWatcher {
 public:
  explicit BarrierWaiter(Executor& executor) : ended(executor) {}

  Notifier ended;

 private:
  void HandleBarrier(BarrierState /*state*/) override { ended.NotifyAll(); }
};

}  // namespace

BarrierWatcher::~BarrierWatcher() {
  if (is_watching()) barriers_->CancelWatch(watch_number_);
}

ReplyBarriers::ReplyBarriers(Executor& executor, StoreView& store)
    : executor_(executor),
      store_(store),
      resolution_requested_(executor),
      timer_changed_(executor),
      scope_(executor) {
  scope_.Spawn(ResolveOnRequest());
  scope_.Spawn(ExpireWatches());
  scope_.Spawn(WatchAppliedAddress());
  scope_.Spawn(WatchClock());
}

ReplyBarriers::~ReplyBarriers() {
  for (const Watch& watch : watches_) {
    if (watch.watcher != nullptr) watch.watcher->barriers_ = nullptr;
  }
}

void ReplyBarriers::BeginEpoch(Epoch epoch) {
  epoch_ = epoch;
  is_leading_ = true;
  confirmed_round_ = checked_round_ = 0;
}

void ReplyBarriers::ConfirmRounds(uint64_t confirmed_round, uint64_t checked_round) {
  if (confirmed_round <= confirmed_round_ && checked_round <= checked_round_) return;
  confirmed_round_ = std::max(confirmed_round_, confirmed_round);
  checked_round_ = std::max(checked_round_, checked_round);
  resolution_requested_.NotifyAll();
}

void ReplyBarriers::EndGeneration() {
  generation_ends_.push_back({store_.log().end().address, checked_round_});
  resolution_requested_.NotifyAll();
}

void ReplyBarriers::EndEpoch(LogAddress speculative_end) {
  is_leading_ = false;
  store_.progress().NotifyAll();
  EndGeneration();
  if (GenerationEnd& end = generation_ends_.back(); speculative_end > end.address) {
    end.address = speculative_end;
    end.is_speculative = true;
  }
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
  if (barrier.generation < generation()) [[unlikely]] {
    const GenerationEnd& end = generation_ends_[barrier.generation];
    if (barrier.address > end.address) return BarrierState::kDiscarded;
    // A later write of a speculative batch may yet commit.
    if (barrier.clock_round > end.checked_round) {
      return end.is_speculative ? BarrierState::kFailed : BarrierState::kDiscarded;
    }
  } else if (barrier.clock_round > checked_round_) {
    return BarrierState::kPending;
  }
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
  BarrierWaiter waiter(executor_);
  if (TryWatch(barrier, executor_.Now() + timeout, waiter)) co_await waiter.ended.Wait();
  const BarrierState state = GetState(barrier);
  co_return state == BarrierState::kPending ? BarrierState::kFailed : state;
}

bool ReplyBarriers::TryWatch(const ReplyBarrier& barrier, MonotonicTime deadline,
                             BarrierWatcher& watcher) {
  if (GetState(barrier) != BarrierState::kPending) return false;
  if (deadline < timer_deadline_) {
    timer_deadline_ = deadline;
    timer_changed_.NotifyAll();
  }
  if (!is_leading_ && !has_waiters()) store_.progress().NotifyAll();
  ++watcher_count_;
  watcher.barriers_ = this;
  watcher.watch_number_ = ++last_watch_number_;
  watches_.push_back({barrier, executor_.Now(), deadline, last_watch_number_, &watcher});
  return true;
}

void ReplyBarriers::CancelWatch(uint64_t number) {
  std::ranges::lower_bound(watches_, number, {}, &Watch::number)->watcher = nullptr;
  --watcher_count_;
}

Task<> ReplyBarriers::ResolveOnRequest() {
  while (true) {
    ResolveWatches();
    co_await resolution_requested_.Wait();
  }
}

Task<> ReplyBarriers::WatchClock() {
  while (true) {
    co_await store_.clock().changed().Wait();
    ResolveWatches();
  }
}

Task<> ReplyBarriers::WatchAppliedAddress() {
  const auto get_passed_address = [this] {
    return is_leading_ ? store_.applied().address : store_.commit_address();
  };
  while (true) {
    ResolveWatches();
    const LogAddress address = get_passed_address();
    while (get_passed_address() == address) {
      const bool awaits_commit = !is_leading_ && has_waiters();
      co_await store_.progress().Wait(awaits_commit ? executor_.Now() + kCommitPollInterval
                                                    : kNoDeadline);
    }
  }
}

Task<> ReplyBarriers::ExpireWatches() {
  while (true) {
    if (co_await timer_changed_.Wait(timer_deadline_)) continue;
    ResolveWatches(executor_.Now());
    timer_deadline_ = kNoDeadline;
    for (const Watch& watch : watches_) timer_deadline_ = std::min(timer_deadline_, watch.deadline);
  }
}

[[gnu::flatten]] void ReplyBarriers::ResolveWatches(MonotonicTime expiry_time) {
  const MonotonicTime now = executor_.Now();
  std::erase_if(watches_, [&](const Watch& watch) {
    if (watch.watcher == nullptr) return true;
    const BarrierState state = GetState(watch.barrier);
    if (state == BarrierState::kPending && watch.deadline > expiry_time) return false;
    wait_times_.Add(now - watch.start_time);
    ended_watches_.push_back({watch.watcher, state});
    return true;
  });
  const size_t count = ended_watches_.size();
  watcher_count_ -= count;
  // Each watcher passes three steps: its own memory, the memory that it points to, and the call.
  for (size_t step = 0; step < count + 2 * kPrefetchDistance; ++step) {
    if (step < count) PrefetchMemory(ended_watches_[step].watcher, 0, kPrefetchedWatcherBytes);
    if (step >= kPrefetchDistance && step - kPrefetchDistance < count) {
      ended_watches_[step - kPrefetchDistance].watcher->PrepareForBarrier();
    }
    if (step < 2 * kPrefetchDistance) continue;
    const auto [watcher, state] = ended_watches_[step - 2 * kPrefetchDistance];
    watcher->barriers_ = nullptr;
    watcher->HandleBarrier(state);
  }
  ended_watches_.clear();
}

}  // namespace pinkv
