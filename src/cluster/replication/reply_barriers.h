// Holds a primary's replies until the state that they reveal is committed and its epoch confirmed.
//
// A barrier outlives its epoch: the shard's later log shows whether its records survived, so a
// change of primary rarely leaves a write's outcome unknown.
//
// A generation ends whenever the primary discards the batches that it has not logged: with its
// epoch, or after a failed clock check. The next generation reuses their addresses.
#pragma once

#include <cstdint>
#include <vector>

#include "base/latency_histogram.h"
#include "storage/store/store_view.h"

namespace pinkv {

// Counts the ends of generations in this process.
using WriterGeneration = uint32_t;

// What must hold before a reply computed on the primary is sent.
struct ReplyBarrier {
  Epoch epoch;
  WriterGeneration generation = 0;
  LogAddress address;  // Committed, and applied while the copy leads the epoch.
  uint64_t round = 0;  // Confirmed by another voter.
  // Its clock check has passed. A write needs none here, because its batch waits for the check.
  uint64_t clock_round = 0;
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
  // No copy has logged the address, or a committed later epoch starts before it. A write that
  // ends there never commits, and neither does a later one of its generation.
  kDiscarded,
};

class ReplyBarriers;

// Waits for one barrier at a time, without a task. Destruction ends the wait.
class BarrierWatcher {
 public:
  BarrierWatcher() = default;
  BarrierWatcher(const BarrierWatcher&) = delete;
  BarrierWatcher& operator=(const BarrierWatcher&) = delete;

  bool is_watching() const { return barriers_ != nullptr; }

 protected:
  ~BarrierWatcher();

  // The wait has ended, at its deadline if `state` is kPending. It may start the next one, and must
  // not destroy a watcher.
  virtual void HandleBarrier(BarrierState state) = 0;
  // Precedes HandleBarrier by the time of a few such calls, to overlap their cache misses.
  virtual void PrepareForBarrier() const {}

 private:
  friend class ReplyBarriers;

  ReplyBarriers* barriers_ = nullptr;
  uint64_t watch_number_ = 0;
};

class ReplyBarriers {
 public:
  ReplyBarriers(Executor& executor, StoreView& store);
  ~ReplyBarriers();

  // The copy leads `epoch` from BeginEpoch to EndEpoch. Rounds start at 1 in each epoch.
  void BeginEpoch(Epoch epoch);
  // `checked_round` is that of ClockCheckStatus. Neither number regresses.
  void ConfirmRounds(uint64_t confirmed_round, uint64_t checked_round);
  // The log has all that it will get of the current generation.
  void EndGeneration();
  // Replicas may have the generation's batches through `speculative_end`, even beyond the log.
  void EndEpoch(LogAddress speculative_end = {});

  WriterGeneration generation() const {
    return static_cast<WriterGeneration>(generation_ends_.size());
  }

  BarrierState GetState(const ReplyBarrier& barrier) const;
  // Never returns kPending: after `timeout` the barrier counts as kFailed.
  Task<BarrierState> Wait(ReplyBarrier barrier, Duration timeout);
  // Returns false, without an effect, unless `barrier` is pending. `watcher` is not watching.
  bool TryWatch(const ReplyBarrier& barrier, MonotonicTime deadline, BarrierWatcher& watcher);
  bool has_waiters() const { return watcher_count_ > 0; }
  const LatencyHistogram& wait_times() const { return wait_times_; }

 private:
  friend class BarrierWatcher;

  // One pass over an array of these resolves a commit's replies, and touches no other watcher.
  struct Watch {
    ReplyBarrier barrier;
    MonotonicTime start_time;
    MonotonicTime deadline;
    uint64_t number = 0;
    BarrierWatcher* watcher = nullptr;  // Null once it is destroyed.
  };
  struct EndedWatch {
    BarrierWatcher* watcher = nullptr;
    BarrierState state = BarrierState::kPending;
  };
  struct GenerationEnd {
    LogAddress address;
    uint64_t checked_round = 0;
    bool is_speculative = false;  // `address` is beyond the log.
  };

  // GetState without the condition on the time.
  BarrierState GetLogState(const ReplyBarrier& barrier) const;
  Task<> WatchClock();
  Task<> WatchAppliedAddress();
  Task<> ResolveOnRequest();
  Task<> ExpireWatches();
  // Ends the watches that are not pending, or whose deadline is at most `expiry_time`.
  void ResolveWatches(MonotonicTime expiry_time = MonotonicTime::min());
  void CancelWatch(uint64_t number);

  Executor& executor_;
  StoreView& store_;
  Epoch epoch_;
  bool is_leading_ = false;
  uint64_t confirmed_round_ = 0;
  uint64_t checked_round_ = 0;
  std::vector<GenerationEnd> generation_ends_;
  LatencyHistogram wait_times_;
  std::vector<Watch> watches_;             // By number.
  std::vector<EndedWatch> ended_watches_;  // Scratch space.
  uint64_t last_watch_number_ = 0;
  size_t watcher_count_ = 0;
  Notifier resolution_requested_;
  // No watch has an earlier deadline. A timer for each would cost several cache misses.
  MonotonicTime timer_deadline_ = kNoDeadline;
  Notifier timer_changed_;
  TaskScope scope_;
};

}  // namespace pinkv
