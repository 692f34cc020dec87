// The state that the parts of the key index share: hash tables and value segments.
//
// Invariant: a segment's live_bytes is the sum over the entries that refer to it, including those
// of retired tables and of prepared imports.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "runtime/async/task_scope.h"
#include "storage/keys/index_format.h"
#include "storage/keys/key_table.h"
#include "storage/keys/segment_set.h"

namespace pinkv {

// Background tasks yield after they have processed this many index entries.
inline constexpr size_t kEntriesPerStep = 1024;
// The cache misses of this many lookups overlap.
inline constexpr size_t kLookupsPerBatch = 32;

// At most one table for each slot.
class SlotTables {
 public:
  explicit SlotTables(EntryPool& pool) : pool_(pool), tables_(kSlotCount) {}

  KeyTable* FindTable(SlotId slot) const { return tables_[slot.value].get(); }
  KeyTable& GetOrCreateTable(SlotId slot) {
    std::unique_ptr<KeyTable>& table = tables_[slot.value];
    if (!table) table = std::make_unique<KeyTable>(pool_);
    return *table;
  }
  std::unique_ptr<KeyTable> ExchangeTable(SlotId slot, std::unique_ptr<KeyTable> table) {
    return std::exchange(tables_[slot.value], std::move(table));
  }

  // A lookup has four dependent cache misses. PrefetchSlot starts the first. Each pass of
  // PrefetchAll starts another one for all `keys`, which have the members `slot` and `digest`.
  void PrefetchSlot(SlotId slot) const { __builtin_prefetch(&tables_[slot.value]); }
  void PrefetchAll(const auto& keys) const {
    for (const auto& key : keys) __builtin_prefetch(FindTable(key.slot));
    for (const auto& key : keys) {
      if (const KeyTable* table = FindTable(key.slot)) table->PrefetchPartition(key.digest);
    }
    for (const auto& key : keys) {
      if (const KeyTable* table = FindTable(key.slot)) table->Prefetch(key.digest);
    }
  }
  KeyEntry* FindEntry(SlotId slot, const KeyDigest& digest) const {
    const KeyTable* table = FindTable(slot);
    return table ? table->Find(digest) : nullptr;
  }
  // The key's entry if the record at `location` is its current one.
  KeyEntry* FindEntryAt(SlotId slot, const KeyDigest& digest, ValueLocation location) const {
    KeyEntry* entry = FindEntry(slot, digest);
    return entry && entry->location() == location ? entry : nullptr;
  }
  std::optional<KeyInfo> FindInfoAt(SlotId slot, const KeyDigest& digest,
                                    ValueLocation location) const {
    const KeyEntry* entry = FindEntryAt(slot, digest, location);
    return entry ? std::optional(FindTable(slot)->GetInfo(*entry)) : std::nullopt;
  }

 private:
  EntryPool& pool_;
  std::vector<std::unique_ptr<KeyTable>> tables_;
};

class KeySpace {
 public:
  explicit KeySpace(StorageContext& context)
      : context_(context), tables_(pool_), scope_(context.runtime) {}

  StorageContext& context() const { return context_; }
  EntryPool& pool() { return pool_; }
  const EntryPool& pool() const { return pool_; }
  SlotTables& tables() { return tables_; }
  const SlotTables& tables() const { return tables_; }
  SegmentSet& segments() { return segments_; }
  const SegmentSet& segments() const { return segments_; }

  // Frees `table`, which may be null, in the background.
  void RetireTable(std::unique_ptr<KeyTable> table);
  // Waits until every segment's usage excludes the retired tables.
  Task<> WaitForRetiredTables();

  uint64_t GetMemoryBytes() const;

 private:
  Task<> DrainRetiredTables();

  StorageContext& context_;
  EntryPool pool_;
  SlotTables tables_;
  SegmentSet segments_;
  std::deque<std::unique_ptr<KeyTable>> retired_tables_;
  Notifier drained_{context_.runtime};
  TaskScope scope_;
};

}  // namespace pinkv
