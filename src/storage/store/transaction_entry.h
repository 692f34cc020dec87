// The state of a running transaction that the TransactionTable shares with it.
#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "storage/log/stored_expiry.h"
#include "storage/store/key_locks.h"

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
  bool needs_primary = false;  // See RestartNeeds.
  bool is_lock_wait_limited = false;
  std::span<const Key> keys;
  UnixMillis now = 0;
  // Cache of the last time at which none of its unexpired keys has expired.
  std::optional<UnixMillis> time_limit;
  UnixMillis added_time_limit = kMaxUnixMillis;  // The same for the added keys alone.
  std::optional<KeyLock> lock;
  std::unique_ptr<AddedKeys> added_keys;
  std::unique_ptr<ScriptState> script;
};

}  // namespace pinkv
