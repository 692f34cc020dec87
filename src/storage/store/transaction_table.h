// Admits transactions and tracks the running ones.
//
// Locks are lazy. Only one task runs at a time, so when any other code finds a transaction in the
// table, that transaction has suspended. Its locks are taken at that moment, before anything can
// conflict with it. Invariant: every running transaction but the newest has its locks. A read-only
// one without keys, such as a prefetch, needs none, unless it is a script or adds a key.
#pragma once

#include <span>
#include <vector>

#include "storage/store/slot_transfer.h"
#include "storage/store/store_core.h"
#include "storage/store/transaction_entry.h"

namespace pinkv {

class TransactionTable {
 public:
  explicit TransactionTable(StoreCore& core) : core_(core), changed_(core.runtime) {}

  IntrusiveList<TransactionEntry>& running() { return running_; }
  // Notified when a transaction ends and when admission resumes.
  Notifier& changed() { return changed_; }
  // True from AbortAndDrain until the aborted transactions have ended.
  bool is_draining() const { return is_draining_; }

  // True if a transaction could start now.
  bool CanStart(SlotId slot, std::span<const Key> keys, TransactionMode mode) {
    if (core_.slots.GetAccess(slot) != SlotAccess::kOwned || !IsAdmitting()) return false;
    LockSuspendedTransaction();
    return locks_.empty() || locks_.IsAvailable(slot, keys, GetLockMode(mode));
  }
  // Waits until `entry` has its locks and may start.
  Task<Status> WaitForAdmission(TransactionEntry& entry);
  // Follows CanStart or WaitForAdmission without a suspension.
  void Start(TransactionEntry& entry) { running_.push_back(entry); }
  // Makes `digest` a key of the running `entry`. Aborts it and returns false if another
  // transaction has locked the key, or if it now needs the slot's lock: waiting could deadlock.
  bool TryAddKey(TransactionEntry& entry, const KeyDigest& digest);
  void End(TransactionEntry& entry);

  // Gives the running `entry` a ScriptState.
  void AddScript(TransactionEntry& entry, UnixMillis time);
  bool has_scripts() const { return !scripts_.empty(); }
  // Whether a running script began while a key of `slot` with `deadline` was alive.
  bool IsAliveForScript(SlotId slot, UnixMillis deadline) const;
  void RecordWrite(ObjectId id);
  void RecordExpiredKey(ObjectId id, UnixMillis deadline);

  // No transaction starts while admission is paused.
  void SetAdmissionPaused(bool is_paused);
  void AbortTransactions(const SlotSet& slots);
  // Aborts every transaction and admits none until they have ended. The range index's staged
  // records are discarded only then, because a suspended query may depend on them.
  void AbortAndDrain();
  bool HasTransactions(const SlotSet& slots) const;
  TransactionSummary SummarizeTransactions(const SlotSet& slots) const;
  Task<> WaitForTransactions(SlotSet slots);

 private:
  bool IsAdmitting() const {
    // On the primary the overlay and the staged records cover a partly applied batch.
    return !is_paused_ && !is_draining_ && !core_.failure &&
           (core_.is_writing || !core_.has_partial_batch);
  }
  LockMode GetLockMode(TransactionMode mode) const {
    return core_.is_writing && mode == TransactionMode::kReadWrite ? LockMode::kExclusive
                                                                   : LockMode::kShared;
  }
  void LockSuspendedTransaction() {
    if (running_.empty()) return;
    TransactionEntry& entry = running_.back();
    if (entry.lock) return;
    if (!entry.keys.empty() || entry.mode != TransactionMode::kReadOnly || entry.script) {
      RequestLock(entry);
    }
  }
  void RequestLock(TransactionEntry& entry);
  void RecordUsedKeys(const TransactionEntry& entry);
  void FinishDraining();

  StoreCore& core_;
  KeyLockTable locks_;
  IntrusiveList<TransactionEntry> running_;
  std::vector<TransactionEntry*> scripts_;
  bool is_paused_ = false;
  bool is_draining_ = false;
  Notifier changed_;
};

}  // namespace pinkv
