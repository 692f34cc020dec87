// The hash table of one slot.
//
// The leading bits of a digest select a partition, by linear hashing, and the next bits select a
// home cell in the partition's array. Each array is resized by itself, so no operation moves more
// than about 1,500 entries.
//
// Invariants of an array (bidirectional linear probing):
//   - Its entries are sorted by digest.
//   - No empty cell lies between an entry and its home cell.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <limits>
#include <memory>
#include <optional>

#include "storage/keys/entry_pool.h"

namespace pinkv {

// An insertion or removal in any table of the pool invalidates every KeyEntry pointer. A table is
// destroyed only after Drain has emptied it, or together with the pool.
class alignas(kCacheLineBytes) KeyTable {
 public:
  using EntryVisitor = absl::FunctionRef<void(const KeyEntry&)>;

  struct ExpiryScan {
    std::optional<uint32_t> next_cursor;
    UnixMillis earliest_expiry = kMaxUnixMillis;  // A lower bound for the scanned partition.
    size_t scanned_entry_count = 0;
  };

  explicit KeyTable(EntryPool& pool) : pool_(pool) { AccountMemory(); }
  KeyTable(const KeyTable&) = delete;
  KeyTable& operator=(const KeyTable&) = delete;
  ~KeyTable() { pool_.AccountResize(accounted_bytes_, 0); }

  uint64_t key_count() const { return key_count_; }
  uint64_t expiring_key_count() const { return expiring_key_count_; }
  bool has_uncertain_keys() const { return uncertain_key_count_ > 0; }  // See kUncertainType.

  // A lookup reads the table, then a partition, then its array. Prefetch waits for the first two.
  void PrefetchPartition(const KeyDigest& digest) const {
    __builtin_prefetch(&GetPartition(digest.words[0]));
  }
  void Prefetch(const KeyDigest& digest) const {
    const Partition& partition = GetPartition(digest.words[0]);
    PrefetchMemory(partition.entries + partition.GetHomeIndex(digest), -kCacheLineBytes,
                   3 * kCacheLineBytes);
  }
  KeyEntry* Find(const KeyDigest& digest) const;
  // The flag is true if the entry is new. The caller then sets its location and size class.
  std::pair<KeyEntry&, bool> FindOrInsert(const KeyDigest& digest);
  void Erase(KeyEntry& entry);

  // The number of leading digest bits that select a partition of a table with `key_count` keys.
  static uint32_t ComputeDepth(uint64_t key_count);
  // Divides a table that never had a key into 2^depth partitions.
  void SetDepth(uint32_t depth);
  // Adds `entries` of one partition, which are sorted, distinct and not extended. Visits each entry
  // that one of them replaces.
  void InsertSorted(std::span<const KeyEntry> entries, EntryVisitor visit_replaced);

  KeyInfo GetInfo(const KeyEntry& entry) const {
    return entry.is_extended() ? GetExtendedInfo(entry) : entry.GetInlineInfo();
  }
  void SetInfo(KeyEntry& entry, const KeyInfo& info);
  void SetExpiry(KeyEntry& entry, UnixMillis expiry);
  bool HasCollection(CollectionId collection) const;
  uint64_t CountAnchors() const { return side_maps_ ? side_maps_->anchor_count : 0; }

  // A cursor is a value of digest.words[0]. These return the next one, or nullopt at the end.
  std::optional<uint32_t> Scan(uint32_t cursor, size_t count, EntryVisitor visit) const;
  // Visits one partition's keys with expiry <= `now`.
  ExpiryScan ScanExpired(uint32_t cursor, UnixMillis now, EntryVisitor visit);
  // Visits and frees one partition. Only Drain may be called afterwards.
  std::optional<uint32_t> Drain(uint32_t cursor, EntryVisitor visit);

 private:
  struct Partition : EntryArray {
    uint32_t key_count = 0;
    uint32_t depth = 0;                           // Leading digest bits that its keys share.
    UnixMillis earliest_expiry = kMaxUnixMillis;  // A lower bound.

    uint32_t GetHomeIndex(const KeyDigest& digest) const {
      return uint64_t{digest.words[0] << depth} * capacity >> 32;
    }
    // An index with only smaller digests before it, and no smaller digest from it on. If `digest`
    // is present, this is its index.
    uint32_t FindLowerBound(const KeyDigest& digest) const;
    bool HasDigestAt(uint32_t index, const KeyDigest& digest) const;
    // Shifts entries toward the nearest empty cell, and returns the freed cell.
    KeyEntry& OpenCell(uint32_t lower_bound);
    void CloseCell(uint32_t index);
    std::optional<uint32_t> GetEndCursor(uint32_t cursor) const;
  };

  // The rare keys whose KeyInfo does not fit in a KeyEntry.
  struct SideMaps {
    absl::flat_hash_map<KeyDigest, KeyInfo> infos;
    absl::flat_hash_map<CollectionId, uint32_t> reference_counts;
    size_t peak_size = 0;  // Of `infos`.
    uint64_t anchor_count = 0;
  };

  template <typename Self>
  auto GetPartition(this Self& self, uint64_t word) -> decltype((self.root_)) {
    if (self.depth_ == 0) return self.root_;
    const uint64_t child_index = word >> (31 - self.depth_);
    return child_index < self.child_count_ ? self.children_[child_index]
                                           : self.partitions_[child_index / 2];
  }

  std::span<const KeyEntry> TakeEntries(Partition& partition);
  void FillPartition(Partition& partition, std::span<const KeyEntry> entries, uint32_t key_limit);
  void SplitNextPartition();
  KeyInfo GetExtendedInfo(const KeyEntry& entry) const;
  void ClearInfo(const KeyEntry& entry);
  void CountUncertainKey() {
    ++uncertain_key_count_;
    pool_.RecordUncertainKey();
  }
  void AccountMemory();

  // A lookup or an overwrite uses only the first cache line, which ends before key_count_.
  Partition root_;  // The only partition while depth_ is 0.
  uint32_t depth_ = 0;
  uint32_t child_count_ = 0;
  std::unique_ptr<Partition[]> partitions_;  // 2^depth_ of them.
  std::unique_ptr<Partition[]> children_;    // They replace the first child_count_ / 2 partitions.
  uint64_t expiring_key_count_ = 0;
  uint64_t key_count_ = 0;
  std::unique_ptr<SideMaps> side_maps_;
  EntryPool& pool_;
  uint64_t accounted_bytes_ = 0;
  uint64_t uncertain_key_count_ = 0;
};

}  // namespace pinkv
