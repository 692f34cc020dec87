// The primary's side of the log: the open batch, the overlay and the logged time. Its batches reach
// the log through a ClockGate.
//
// Invariants while the store is writing:
//   - applied logged time <= time of the last appended batch <= time(), unless a reset is pending.
//   - Before a batch's time reaches the deadline of a key that a running write may extend, the log
//     has an PendingExpiryUpdate for it. Without format level 3 that transaction is aborted
//     instead.
//   - The time goes back only together with an ExpiryWatermark on every slot that expires keys.
//   - From the append of a ShardChange to its application, the slots that it invalidates are held.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "runtime/async/task_scope.h"
#include "storage/store/clock_gate.h"
#include "storage/store/import_table.h"
#include "storage/store/overlay.h"
#include "storage/store/shard_change.h"
#include "storage/store/transaction_table.h"

namespace pinkv {

class LogWriter {
 public:
  LogWriter(StoreCore& core, TransactionTable& transactions, ImportTable& imports);

  // Both set core.is_writing and abort the running transactions.
  void Start();
  void Stop();
  // Addresses beyond the end of the log are reused after this changes.
  uint64_t stop_count() const { return stop_count_; }

  const ClockGate& clock_gate() const { return clock_gate_; }
  Overlay& overlay() { return overlay_; }
  const Overlay& overlay() const { return overlay_; }
  // The state of a key, expired or not, including the overlay.
  std::optional<KeyInfo> FindNewestState(SlotId slot, const KeyDigest& digest) const;
  // The time that a new transaction sees. On a replica it is the logged time.
  UnixMillis time() const { return core_.is_writing ? time_ : core_.logged_time; }
  // Moves time() to the agreed time, which may append a record, abort transactions and hold slots.
  // Returns false if a primary has no agreed time now.
  bool UpdateTime() {
    if (!core_.is_writing) return true;
    const std::optional<UnixMillis> time = core_.clock.ReadAgreedTime();
    if (time && *time != time_) MoveTime(*time);
    return time.has_value();
  }
  // Waits briefly until UpdateTime succeeds, or fails with kUnavailable.
  Task<Status> WaitForAgreedTime();
  // The last time at which no key of `entry` that was alive at its start has expired.
  UnixMillis GetTimeLimit(TransactionEntry& entry) const;
  bool IsTimeResetPending() const { return core_.applied.address < time_reset_end_; }
  // Includes the unapplied changes.
  const ExpiryState& expiry_state() const { return expiry_state_; }
  // No floor has been added or replaced after this address.
  LogAddress floor_change_end() const { return floor_change_end_; }
  LogAddress GetPendingEnd() const {
    return core_.is_writing ? pending_end_ : core_.log->end().address;
  }
  // Zero, or the end of the unapplied record whose new slots transactions may use already.
  LogAddress activation_end() const { return activation_end_; }
  Status CheckWriting() const;
  // False only if neither an applied key nor an unapplied record has an expiry.
  bool MayHaveExpiringKeys() const;
  // Called for every applied batch.
  void HandleAppliedBatch(LogAddress end);

  std::unique_ptr<WriteSet> AcquireWriteSet();
  void RecycleWriteSet(std::unique_ptr<WriteSet> writes);

  // These require core.is_writing, and return the address at which their effect is applied.
  // AddWrites may take the records out of `writes`.
  LogAddress AddWrites(SlotId slot, WriteSet& writes);
  // Makes the logged time at least `time` <= time(). Logs a batch only if necessary.
  LogAddress RequireLoggedTime(UnixMillis time);
  LogAddress AppendShardChange(ShardChange change);
  // The deletions of the keys that the floors of `slots` cover precede it in the log.
  void RemoveFloors(const SlotSet& slots);

  // Holds the later writes for `round`. See ClockGate::RequireCheck.
  void RequireClockCheck(uint64_t round, ShardClock::Stamp stamp) {
    clock_gate_.RequireCheck(pending_end_, round, stamp);
  }
  // Logs every write that no pending clock check holds. Stop must follow.
  void AppendUnheldWrites();

  // See Store.
  ClockCheckStatus AdvanceClockChecks(uint64_t confirmed_round) {
    return clock_gate_.Advance(confirmed_round);
  }
  void AcceptClockChecks(uint64_t round) { clock_gate_.AcceptChecks(round); }
  Result<LogAddress> AppendImportedRecords(std::string_view records, UnixMillis logged_time);
  Status CheckImportedTime(const SourceTime& source);
  Status AppendSourceTime(const SlotSet& slots, const SourceTime& source);
  Task<Result<LogAddress>> DeleteAllKeys(std::function<Status()> check_precondition);

 private:
  struct PendingChange {
    LogAddress end;
    SlotSet held_slots;
  };

  Task<> SealBatchesAtEndOfGroup();
  void OpenBatch();
  void SealBatch();
  void ClearPendingSlots();
  void AppendBatch(bool has_control_record, std::string_view records,
                   ClockGate::RecordLifetime lifetime = ClockGate::RecordLifetime::kTemporary);
  void AppendControlRecord(const ShardChange& change);

  // Defined in log_writer_time.cc.
  void MoveTime(UnixMillis time);
  void RaiseTime(UnixMillis time);
  void ResetTime(UnixMillis time);
  // Keeps the keys of `slots` expired that were expired in their source. The caller appends the
  // result next.
  std::optional<ExpiryChange> AdoptSourceTime(const SlotSet& slots, const SourceTime& source);

  StoreCore& core_;
  TransactionTable& transactions_;
  ImportTable& imports_;

  Overlay overlay_;
  ClockGate clock_gate_{core_};
  bool is_batch_open_ = false;
  LogAddress pending_end_;
  LogAddress imported_records_end_;
  LogAddress expiring_records_end_;  // Of the last import, or write with an expiry.
  LogAddress activation_end_;
  std::deque<PendingChange> pending_changes_;
  UnixMillis time_ = 0;
  UnixMillis appended_time_ = 0;
  ExpiryState expiry_state_;
  LogAddress time_reset_end_;
  LogAddress floor_change_end_;
  uint64_t stop_count_ = 0;
  std::vector<std::unique_ptr<WriteSet>> spare_write_sets_;
  Notifier batch_opened_;
  TaskScope scope_;
};

}  // namespace pinkv
