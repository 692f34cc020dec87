// The primary's writes that are not applied yet: their batches, and each key's newest state.
//
// An entry holds no value, only the log address of its PutRecord. Once the batch with that address
// is applied, the key index has the same value.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "store/write_set.h"

namespace pinkv {

class Overlay {
 public:
  struct Entry {
    std::optional<KeyInfo> info;  // nullopt if the key is deleted.
    LogAddress put_address;       // Zero if only the expiry changed.
    LogAddress end;               // Of the last transaction that wrote the key.
  };

  const Entry* FindEntry(SlotId slot, const KeyDigest& digest) const {
    if (entries_.empty()) return nullptr;
    const auto entry = entries_.find(ObjectId::ForKey(slot, digest));
    return entry == entries_.end() ? nullptr : &entry->second;
  }
  // nullopt if the key index has the value. Valid until the next mutation.
  std::optional<PutRecord> FindPutRecord(const Entry& entry) const;

  // Starts a batch whose records begin at `records_address`.
  void OpenBatch(LogAddress records_address);
  // The next two use the newest batch.
  void AddWrites(SlotId slot, const WriteSet& writes);
  std::string_view GetNewestRecords() const { return batches_.back().records; }

  // The digest of each key record of the oldest batch, if that batch ends at `end`; else empty.
  std::span<const KeyDigest> GetDigests(LogAddress end) const;
  // Removes the oldest batch if it ends at `end`.
  void RemoveAppliedBatch(LogAddress end);
  // Frees the memory that is kept for reuse.
  void ReleaseSpareMemory();
  void Clear();

 private:
  struct PendingBatch {
    LogAddress records_address;
    std::string records;
    // One element for each key record.
    std::vector<SlotId> slots;
    std::vector<KeyDigest> digests;

    LogAddress GetEnd() const { return records_address + records.size(); }
  };

  bool IsOldestBatch(LogAddress end) const {
    return !batches_.empty() && batches_.front().GetEnd() == end;
  }

  ObjectMap<Entry> entries_;
  std::deque<PendingBatch> batches_;
  std::vector<PendingBatch> spare_batches_;
};

}  // namespace pinkv
