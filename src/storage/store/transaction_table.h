// Admits transactions and tracks the running ones.
//
// Locks are lazy. Only one task runs at a time, so when any other code finds a transaction in the
// table, that transaction has suspended. Its locks are taken at that moment, before anything can
// conflict with it. Invariant: every running transaction but the newest has its locks.
#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "storage/store/key_locks.h"
#include "storage/store/store_core.h"

namespace pinkv {

enum class TransactionMode { kReadWrite, kReadOnly };

// Exists once a running transaction has added a key or searched many, unless it locks its slot.
struct AddedKeys {
  std::vector<Key> keys;  // The initial keys, and then the added ones, which have no name.
  ObjectSet ids;          // Of `keys`.
  std::list<KeyLock> locks;
  bool lacks_lock = false;  // That of the last key.
};

// What a transaction that may add any key of its slot needs to know of the others.
struct ScriptState {
  // A read-write script: keys with a deadline up to this time were not held for it.
  UnixMillis unheld_time = 0;
  // A read-write script: the keys reported as expired since it began. A read-only one: the keys and
  // collections written since then.
  ObjectSet changed_objects;
  bool has_added_changed_key = false;
  // A read-write script: the keys of the transactions that have ended since it began.
  ObjectSet used_keys;
  bool has_unrecorded_keys = false;  // Others may have used any key since the start.
  // An added key orders it after a transaction that may have had a later time.
  bool follows_later_transaction = false;
};

// Linked while the transaction runs.
struct TransactionEntry : IntrusiveListHook {
  TransactionEntry(SlotId slot, std::span<const Key> keys, TransactionMode mode)
      : slot(slot), mode(mode), keys(keys) {}

  // False for every key if the slot is locked: indexing so many keys would be a long step.
  bool HasKey(const KeyDigest& digest);
  AddedKeys& IndexKeys();
  // Accounts for an added key with `deadline`.
  void LowerTimeLimit(UnixMillis deadline) {
    if (deadline <= now) return;
    added_time_limit = std::min(added_time_limit, deadline - 1);
    if (time_limit) time_limit = std::min(*time_limit, deadline - 1);
  }

  SlotId slot;
  TransactionMode mode;
  bool is_aborted = false;     // It keeps its locks until it ends, but cannot commit.
  bool needs_primary = false;  // See Transaction::needs_primary.
  std::span<const Key> keys;
  UnixMillis now = 0;
  // Cache of the last time at which none of its unexpired keys has expired.
  std::optional<UnixMillis> time_limit;
  UnixMillis added_time_limit = kMaxUnixMillis;  // The same for the added keys alone.
  std::optional<KeyLock> lock;
  std::unique_ptr<AddedKeys> added_keys;
  std::unique_ptr<ScriptState> script;
};

// Of the running transactions on some slots.
struct TransactionSummary {
  SlotSet slots;
  UnixMillis oldest_start_time = kMaxUnixMillis;  // In the shard's time.
};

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
    if (!running_.empty() && !running_.back().lock) RequestLock(running_.back());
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
