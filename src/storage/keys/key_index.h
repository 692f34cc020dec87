// The committed keys of one shard copy: an in-memory hash index over values on disk.
//
// A value is in the record log until a checkpoint copies it to a value segment, which is immutable
// and clustered by slot. Compaction rewrites value segments in the background. No clock is used:
// an expired key exists until a DeleteRecord removes it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/keys/key_index_snapshot.h"
#include "storage/keys/log_flusher.h"
#include "storage/log/record.h"
#include "storage/log/record_log.h"
#include "storage/retention/checkpoint.h"

namespace pinkv {

enum class ReadScope {
  kThisCopy,
  kAnyCopy,
  // Like kAnyCopy, but the value may be outdated, so it is never cached. The name matches the
  // digest.
  kName,
  // Like kThisCopy, but accepts a record from a damaged chunk if it is certainly current: its file
  // is salted, or the chunk's checksum can be restored. It is not cached.
  kProven,
  // Like kThisCopy, but accepts a record with a valid checksum from a chunk that has a damaged
  // record or index. Such a record may be outdated, so it is never cached.
  kUnverified,
};

class ValueLoader;
class ValueReader;

class Compaction;
class KeyLoader;
class LiveKeyCounter;
struct LossAudit;

class KeyIndex {
 public:
  // Loads the index blocks of `snapshot`, which is the state at `cut`. Reads no values.
  static Task<Result<std::unique_ptr<KeyIndex>>> Open(StorageContext& context, RecordLog& log,
                                                      KeyIndexSnapshot snapshot, LogAddress cut);
  // Open in two steps, so that the log can be recovered meanwhile.
  static Task<Result<std::unique_ptr<KeySpace>>> LoadKeys(StorageContext& context,
                                                          KeyIndexSnapshot snapshot);
  KeyIndex(std::unique_ptr<KeySpace> space, RecordLog& log, LogAddress cut);
  ~KeyIndex();

  // Prefetch loads the index entries, and the cached values that are read, into the CPU cache.
  // An earlier PrefetchSlot for each key shortens it.
  void PrefetchSlot(SlotId slot) const { space_.tables().PrefetchSlot(slot); }
  void Prefetch(std::span<const KeyLookup> lookups) const;
  std::optional<KeyInfo> Find(SlotId slot, const KeyDigest& digest) const;
  bool IsCollectionLive(SlotId slot, CollectionId collection) const;
  uint64_t CountKeys(SlotId slot) const { return key_counts_[slot.value]; }
  uint64_t CountKeysIn(const SlotSet& slots) const;
  uint64_t CountExpiringKeys() const { return expiring_key_count_; }

  // The record of an existing key if it is in memory. Valid until the caller suspends or applies.
  // Its `expiry` may be outdated; Find has the current one.
  std::optional<PutRecord> ReadCached(SlotId slot, const KeyDigest& digest);
  // The name of an existing key if it is in memory. Unlike ReadCached, it does not count as a use.
  std::optional<std::string_view> FindCachedName(SlotId slot, const KeyDigest& digest) const;
  // The approximate bytes that Read would fetch, or 0 if the key is absent or its value is cached.
  uint64_t GetUncachedSize(SlotId slot, const KeyDigest& digest) const;
  // The record that is current when the task starts, in one disk read. It points into `storage`.
  // With kAnyCopy a damaged record comes from another copy. That fails with kDataLoss if none can
  // read it, and `storage` then holds what is left of it.
  Task<Result<PutRecord>> Read(SlotId slot, KeyDigest digest, Buffer& storage,
                               ReadScope scope = ReadScope::kAnyCopy);
  // An applied address since which the key has had its present record; nullopt if it is absent.
  std::optional<LogAddress> FindCurrentSince(SlotId slot, const KeyDigest& digest) const;

  // Both require StorageContext::repair. StartRepairs returns false if no segment is damaged.
  bool StartRepairs();
  Task<> AuditLostRecords(LossAudit& audit);

  // The locations of the records, for reading them in disk order.
  const KeySpace& space() const { return space_; }

  // Held while a value of more than 1 MiB is read.
  Semaphore& large_read_mutex();
  ValueReader& values() { return *values_; }
  ValueLoader& value_loader() { return *value_loader_; }

  using KeyVisitor = std::function<void(SlotId, const KeyDigest&, const KeyInfo&)>;
  // Visits about `count` keys of `slot` whose digest.words[0] is at least `cursor`, and returns the
  // next cursor, or nullopt at the end. A cursor is valid on every copy and across table growth.
  std::optional<uint32_t> Scan(SlotId slot, uint32_t cursor, size_t count,
                               const KeyVisitor& visit) const;
  // One bounded step of a cyclic search for keys whose next deadline is due. Returns false if no
  // key can be due.
  bool ScanExpired(UnixMillis now, const KeyVisitor& visit);

  // Committed records, in log order. The encoded record is at [address, address + size).
  void Apply(const PutRecord& record, const KeyDigest& digest, LogAddress address, uint32_t size);
  void Apply(const DeleteRecord& record, LogAddress address);
  void Apply(const ExpiryRecord& record, LogAddress address);
  // Removes all data of `slots`, as the record at `address` orders.
  void DropSlots(const SlotSet& slots, LogAddress address);

  // Loads another shard's keys for ImportSlots, while records are applied. Does nothing if `id` is
  // prepared. Calls may overlap.
  Task<Status> PrepareImport(ImportId id, KeyIndexSnapshot snapshot);
  bool IsImportPrepared(ImportId id) const { return imports_.contains(id); }
  // Replaces the data of `slots` by that of a prepared import, which it consumes. Does no I/O and
  // no work per key.
  void ImportSlots(ImportId id, const SlotSet& slots, LogAddress address);
  // Frees the import if it is prepared.
  void DiscardImport(ImportId id);

  // The records since the last Freeze that have changed a key.
  uint64_t unfrozen_record_count() const { return flusher_.unfrozen_record_count(); }
  // Begins a checkpoint at `cut`, the applied address, without work per key.
  void Freeze(LogAddress cut);
  // Returns the exact state at the frozen cut, while records are applied. Afterwards the index
  // reads no log before the cut. After kNoSpace it may be repeated, with or without a new Freeze.
  // It is cancelled only to destroy the index.
  Task<Result<KeyIndexSnapshot>> Flush();
  // Advances toward the frozen cut while Flush runs.
  LogAddress flushed_address() const { return flusher_.flushed_address(); }
  uint64_t frozen_log_bytes() const { return flusher_.frozen_log_bytes(); }
  // Disk bytes of replaced files that the next checkpoint would release.
  uint64_t GetObsoleteBytes() const;

  // Excludes the value cache, and the buffers of a running flush or compaction.
  uint64_t GetIndexMemoryBytes() const;
  void SetCacheCapacity(uint64_t capacity_bytes);
  // Compaction merges small sections while their directories take more than about `limit_bytes`.
  void SetSectionMemoryLimit(uint64_t limit_bytes);
  // Applies the compaction policy again, because the free disk space has changed.
  void PlanCompactions() { segments_changed_.NotifyAll(); }

 private:
  friend class LiveKeyCounter;

  // The progress of ScanExpired. Both times are lower bounds of expiries.
  struct ExpiryCycle {
    SlotId slot;
    uint32_t cursor = 0;
    UnixMillis earliest_expiry = 0;                      // Of all keys.
    UnixMillis earliest_passed_expiry = kMaxUnixMillis;  // Of the keys before (slot, cursor).

    void LowerBounds(UnixMillis expiry) {
      earliest_expiry = std::min(earliest_expiry, expiry);
      earliest_passed_expiry = std::min(earliest_passed_expiry, expiry);
    }
  };

  void RecountKeys(SlotId slot);
  uint64_t CountExpiringKeysIn(const SlotSet& slots) const;
  // Called for each change of a key. An absent key has the default KeyInfo.
  void TrackExpiry(SlotId slot, const KeyDigest& digest, const KeyInfo& old_info,
                   const KeyInfo& new_info);
  Task<> RunCompactions();

  StorageContext& context_;
  const std::unique_ptr<KeySpace> owned_space_;
  KeySpace& space_ = *owned_space_;
  LogFlusher flusher_;
  const std::unique_ptr<ValueReader> values_;
  const std::unique_ptr<ValueLoader> value_loader_;
  ExpiryCycle expiry_cycle_;
  uint64_t expiring_key_count_ = 0;
  std::vector<LiveKeyCounter*> live_key_counters_;
  // By slot. Summing over the tables instead would take a cache miss for each.
  std::vector<uint64_t> key_counts_ = std::vector<uint64_t>(kSlotCount);

  std::map<ImportId, std::unique_ptr<KeyLoader>> imports_;
  LogAddress last_import_end_;  // Above the address of every applied import.
  Semaphore import_mutex_;

  std::unique_ptr<Compaction> compaction_;
  uint64_t max_section_count_ = UINT64_MAX;
  Notifier segments_changed_;
  // Values of SegmentSet::replaced_bytes at the last Freeze, and at that of the last finished
  // Flush.
  uint64_t frozen_replaced_bytes_ = 0;
  uint64_t released_replaced_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace pinkv
