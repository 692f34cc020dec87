// Admits writers in arrival order, at a rate that falls smoothly as flushes and merges fall behind,
// and gives that work more of the loop. See journal/loop-scheduling.md.
#pragma once

#include "base/condition.h"
#include "base/identifiers.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

class Checkpointer;
class DiskMonitor;
class LogWriter;
struct StoreCore;

class WriteThrottle {
 public:
  WriteThrottle(StoreCore& core, Checkpointer& checkpointer, LogWriter& writer, DiskMonitor& disk);

  // Requires an open log.
  void Start() { scope_.Spawn(Run()); }
  // Bounds the log that is not applied yet on a primary, and not durable yet on a replica.
  void set_max_pending_bytes(uint64_t byte_count) { max_pending_bytes_ = byte_count; }

  // True while a backlog is at its limit, so that nothing may be written. Pacing keeps flushes and
  // merges from reaching theirs unless they stop altogether. Also true while the writes are ahead
  // of LimitWriteRate.
  bool IsOverloaded() const;
  // True if a writer that has not been admitted has to wait.
  bool IsAdmissionDelayed() const { return !waiters_.empty() || !CanAdmitWriter(); }
  // True while no transaction that may write members should start. It has no notification.
  bool AreMemberWritesDelayed() const;
  // True if that lasts until a running transaction ends.
  bool AreMemberWritesStopped() const;
  // Resumes after the earlier waiters, when a few more writes may start, or at ReleaseWaiters.
  [[nodiscard]] Waiter WaitForAdmission();
  // Waits while member writes or admission are delayed. IsOverloaded() is false afterwards.
  Task<> Admit();
  // Lets the waiters notice that the copy's role has changed.
  void ReleaseWaiters();
  // Paces a primary's log for a transfer that writes have outrun. The limit expires unless it is
  // repeated, and is ignored if it is only a small fraction of the write rate.
  void LimitWriteRate(uint64_t bytes_per_second);
  // IsOverloaded for a running transaction that logs ahead of its commit. It holds locks, so such
  // spills get half of a limited rate, however many writers wait.
  bool IsSpillDelayed() const;
  void RecordSpill(uint64_t byte_count);

 private:
  bool IsBacklogFull() const;
  bool IsRateLimitExceeded() const;
  bool CanAdmitWriter() const;
  Task<> Run();
  // For these three, see ComputeWritePressure. A budget is below its limit, so that writes can go
  // on at the minimum rate.
  double ComputeLogPressure(uint64_t budget_bytes) const;
  double ComputeDiskPressure() const;
  double ComputePressure() const;
  void UpdateDebt(double pressure);
  void UpdateCondition();

  StoreCore& core_;
  Checkpointer& checkpointer_;
  LogWriter& writer_;
  DiskMonitor& disk_;
  uint64_t max_pending_bytes_ = 0;
  // Log that was written beyond the permitted rate. Negative values are credit.
  double debt_bytes_ = 0;
  // A moving average of the log bytes per second, and its slowly decaying maximum.
  double recent_rate_ = 0;
  double peak_rate_ = 0;
  // The accepted argument of LimitWriteRate, or 0, and the log that was written beyond it.
  double rate_limit_ = 0;
  double rate_limit_debt_bytes_ = 0;
  MonotonicTime rate_limit_expiry_time_;
  MonotonicTime next_spill_time_;   // From then on, one spill may exceed `rate_limit_`.
  double unlimited_peak_rate_ = 0;  // peak_rate_ when the limits began.
  LogAddress charged_end_;
  MonotonicTime charge_time_;
  // The first and the last debt of the current period of pacing.
  std::optional<MonotonicTime> first_debt_time_;
  MonotonicTime last_debt_time_;
  Condition condition_;
  IntrusiveList<Waiter> waiters_;
  TaskScope scope_;
};

}  // namespace pinkv
