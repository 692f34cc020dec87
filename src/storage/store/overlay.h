// The primary's writes that are not applied yet: their batches, and each key's newest state.
//
// An entry holds no value, only the log address of its PutRecord. Once the batch with that address
// is applied, the key index has the same value.
//
// Entries leave in the order in which they came, so they live in a ring, one for each key record.
// Hash chains link them by sequence number, newest first. A number below the oldest live one ends a
// chain, so removing a batch touches neither its entries nor the buckets.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "storage/store/write_set.h"

namespace pinkv {

class Overlay {
 public:
  struct Entry {
    std::optional<KeyInfo> info;  // nullopt if the key is deleted.
    LogAddress put_address;       // Zero if only the expiry changed.
    LogAddress end;               // Of the last transaction that wrote the key.
  };

  void Prefetch(const KeyDigest& digest) const {
    if (!buckets_.empty()) __builtin_prefetch(&buckets_[GetBucketIndex(digest)]);
  }
  // Valid until the next mutation.
  const Entry* FindEntry(SlotId slot, const KeyDigest& digest) const {
    if (first_sequence_ == end_sequence_) return nullptr;
    for (uint64_t sequence = buckets_[GetBucketIndex(digest)]; sequence >= first_sequence_;) {
      const Node& node = ring_[GetRingIndex(sequence)];
      if (node.digest == digest && node.slot == slot) return &node.entry;
      sequence = node.next_sequence;
    }
    return nullptr;
  }
  // nullopt if the key index has the value. Valid until the next mutation.
  std::optional<PutRecord> FindPutRecord(const Entry& entry) const;

  // Starts a batch whose records begin at `records_address`.
  void OpenBatch(LogAddress records_address);
  // The next two use the newest batch. If that is empty, records of this size are moved, not
  // copied.
  static constexpr size_t kMinMovedBytes = kMiB;
  void AddWrites(SlotId slot, WriteSet& writes);
  std::string_view GetNewestRecords() const { return batches_.back().records; }

  // The number of key records in the oldest batch if that batch ends at `end`, otherwise 0.
  size_t CountKeyRecords(LogAddress end) const {
    return IsOldestBatch(end) ? batches_.front().key_record_count : 0;
  }
  // The digest of the oldest batch's key record `index`.
  const KeyDigest& GetDigest(size_t index) const {
    return ring_[GetRingIndex(first_sequence_ + index)].digest;
  }
  // Removes the oldest batch if it ends at `end`.
  void RemoveAppliedBatch(LogAddress end);
  // Frees the memory that is kept for reuse.
  void ReleaseSpareMemory();
  void Clear();

 private:
  struct Node {
    KeyDigest digest;
    SlotId slot;
    uint64_t next_sequence = 0;
    Entry entry;
  };

  struct PendingBatch {
    LogAddress records_address;
    std::string records;
    size_t key_record_count = 0;

    LogAddress GetEnd() const { return records_address + records.size(); }
  };

  bool IsOldestBatch(LogAddress end) const {
    return !batches_.empty() && batches_.front().GetEnd() == end;
  }
  size_t GetRingIndex(uint64_t sequence) const { return sequence & (ring_.size() - 1); }
  size_t GetBucketIndex(const KeyDigest& digest) const {
    return digest.words[0] & (buckets_.size() - 1);
  }
  // Makes a node the head of its chain. Unlinks and returns the key's previous node, if any.
  const Node* LinkNode(uint64_t sequence);
  void GrowRing(size_t min_size);

  // Both sizes are 0 or a power of two.
  std::vector<Node> ring_;
  std::vector<uint64_t> buckets_;
  uint64_t first_sequence_ = 1;
  uint64_t end_sequence_ = 1;
  std::deque<PendingBatch> batches_;
  std::vector<std::string> spare_buffers_;
};

}  // namespace pinkv
