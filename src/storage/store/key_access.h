// What requests need of a Store besides a Transaction: prefetching, key counts and FLUSHALL.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "base/checksum.h"
#include "base/identifiers.h"
#include "base/result.h"
#include "base/slots.h"
#include "runtime/async/task.h"
#include "storage/keys/value_load_listener.h"

namespace pinkv {

class KeyObserver;
struct KeyLookup;
struct MemberLookup;

// A hash that has expired fields.
struct DueHash {
  SlotId slot;
  std::string name;
};

class KeyAccess {
 public:
  // Overlaps the CPU cache misses of transactions that are about to run.
  virtual void PrefetchKeys(std::span<const KeyLookup> lookups) const = 0;
  // Starts reading a small value into the cache, and takes no lock. The loads of one key share a
  // read. Returns false, and never calls `listener`, if the value is absent, large or cached.
  virtual bool StartValueLoad(const KeyLookup& lookup, ValueLoadListener& listener,
                              uint64_t tag) = 0;
  // `listener` is not called afterwards. Required before one with unfinished loads is destroyed.
  virtual void CancelValueLoads(const ValueLoadListener& listener) = 0;
  // Whether the key has a value of any size that is not cached.
  virtual bool IsColdValue(SlotId slot, const KeyDigest& digest) const = 0;
  // Whether the key is a collection whose members probably have to be read from disk.
  virtual bool IsColdCollection(SlotId slot, const KeyDigest& digest) const = 0;
  // PrefetchKeys for members of one key, if that is a collection in the range index.
  virtual void PrefetchMembers(SlotId slot, const KeyDigest& digest,
                               std::span<const MemberLookup> lookups) = 0;

  // Includes expired keys whose deletion is not applied yet. 0 unless the slot is owned.
  virtual uint64_t CountKeys(SlotId slot) const = 0;
  virtual uint64_t CountKeysIn(const SlotSet& slots) const = 0;
  // True while CountLiveKeys waits for the PendingExpiryUpdate of a write that began after it.
  virtual bool IsKeyCountBlocked() const = 0;
  // Called whenever a replica reports that.
  virtual void RecordStarvedReplicaKeyCount() = 0;
  // Whether a primary starts no script or EXEC that writes, so that such a count finds no hold.
  virtual bool AreLongWritesDelayed() const = 0;

  // Drops the data of all owned slots, after their holds have ended, and returns the address at
  // which that is applied. Aborts their transactions. Deletes nothing if `check_precondition`
  // fails, which it calls after every wait.
  virtual Task<Result<LogAddress>> DeleteAllKeys(
      std::function<Status()> check_precondition = nullptr) = 0;

  // Replaces the previous one. It may be null.
  virtual void SetKeyObserver(KeyObserver* observer) = 0;
  // Waits until the active expiry has found one. Only the server can edit a hash, so it removes the
  // fields. Otherwise the hash is reported again about a second later.
  virtual Task<DueHash> TakeDueHash() = 0;

 protected:
  ~KeyAccess() = default;
};

}  // namespace pinkv
