// The committed keys of one shard copy: an in-memory hash index over values on disk.
//
// A value is in the record log until a checkpoint copies it to a value segment, which is immutable
// and clustered by slot. Compaction rewrites value segments in the background. No clock is used:
// an expired key exists until a DeleteRecord removes it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "log/record.h"
#include "log/record_log.h"
#include "retention/checkpoint.h"

namespace pinkv {

struct KeyInfo {
  ValueType type = ValueType::kString;
  UnixMillis expiry = kNoExpiry;
  CollectionId collection;  // Zero for a string or an inline collection.
};

// The key index's part of a checkpoint.
struct KeyIndexSnapshot {
  FileSet files;  // Of kind kValueSegment.
  std::string metadata;
};

class KeyIndex {
 public:
  // Loads the index blocks of `snapshot`, which is the state at `cut`. Reads no values.
  static Task<Result<std::unique_ptr<KeyIndex>>> Open(StorageContext& context, RecordLog& log,
                                                      KeyIndexSnapshot snapshot, LogAddress cut);

  void Prefetch(SlotId slot, const KeyDigest& digest) const;
  std::optional<KeyInfo> Find(SlotId slot, const KeyDigest& digest) const;
  bool IsCollectionLive(SlotId slot, CollectionId collection) const;
  uint64_t CountKeys(SlotId slot) const;
  uint64_t CountExpiringKeys() const;

  // The record of an existing key if it is in memory. Valid until the caller suspends or applies.
  // Its `expiry` may be outdated; Find has the current one.
  std::optional<PutRecord> ReadCached(SlotId slot, const KeyDigest& digest);
  // The record that is current when the task starts, in one disk read. It points into `storage`.
  Task<Result<PutRecord>> Read(SlotId slot, KeyDigest digest, Buffer& storage);

  using KeyVisitor = std::function<void(SlotId, const KeyDigest&, const KeyInfo&)>;
  // Visits about `count` keys of `slot` whose digest.words[0] is at least `cursor`, and returns the
  // next cursor, or nullopt at the end. A cursor is valid on every copy and across table growth.
  std::optional<uint32_t> Scan(SlotId slot, uint32_t cursor, size_t count,
                               const KeyVisitor& visit) const;
  // One bounded step of a cyclic search for keys with expiry <= `now`. Returns false if no key can
  // be due.
  bool ScanExpired(UnixMillis now, const KeyVisitor& visit);

  // Committed records, in log order. The encoded record is at [address, address + size).
  void Apply(const PutRecord& record, const KeyDigest& digest, LogAddress address, uint32_t size);
  void Apply(const DeleteRecord& record, LogAddress address);
  void Apply(const ExpiryRecord& record, LogAddress address);
  // Removes all data of `slots`, as the record at `address` orders.
  void DropSlots(const SlotSet& slots, LogAddress address);
  // Adds another shard's data for `slots`, which are empty here. Nothing is applied meanwhile.
  Task<Status> ImportSlots(SlotSet slots, KeyIndexSnapshot snapshot, LogAddress address);

  // Begins a checkpoint at `cut`, the applied address, in constant time.
  void Freeze(LogAddress cut);
  // Returns the exact state at the frozen cut, while records are applied. Afterwards the index
  // reads no log before the cut. May be repeated after kNoSpace.
  Task<Result<KeyIndexSnapshot>> Flush();
  // Disk bytes of replaced files that the next checkpoint would release.
  uint64_t GetObsoleteBytes() const;

  uint64_t GetIndexMemoryBytes() const;
  void SetCacheCapacity(uint64_t capacity_bytes);
};

// Reads every key of `snapshot` from disk, with its final expiry, one slot at a time.
Task<Status> VisitSnapshotKeys(StorageContext& context, const KeyIndexSnapshot& snapshot,
                               const std::function<void(const PutRecord&)>& visit);

}  // namespace pinkv
