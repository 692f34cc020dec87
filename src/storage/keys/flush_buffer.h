// Collects live log records for one value segment, and reorders them by slot. A worker thread
// may add them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>
#include <vector>

#include "storage/keys/block_arena.h"
#include "storage/keys/segment_builder.h"

namespace pinkv {

class FlushBuffer {
 public:
  // `log_bytes` is the length of the log that will be flushed.
  FlushBuffer(StorageContext& context, uint64_t log_bytes);

  bool empty() const { return items_.empty(); }
  bool has_put() const { return has_put_; }
  bool IsFull() const {
    return record_bytes_ >= max_record_bytes_ || items_.size() >= max_item_count_;
  }

  // Records are added in log order.
  void AddPut(const PutRecord& record, std::string_view encoded, LogAddress address);
  void AddDelete(const DeleteRecord& record);
  void AddExpiry(const ExpiryRecord& record);

  // Passes the content to `builder`, and empties the buffer.
  Task<Status> WriteTo(SegmentBuilder& builder);

 private:
  // A put's stored record directly follows its Item in memory.
  struct Item {
    IndexEntry entry;
    LogAddress address;
  };

  struct ItemReference {
    Item* item;  // Null if a later item supersedes it.
    SlotId slot;
  };

  Item& AddItem(SlotId slot, const Item& item);
  void SortBySlot();
  // Adds sorted items from `index` on until builder.size() reaches `size_limit`. Returns the next.
  size_t CopyItems(size_t index, SegmentBuilder& builder, uint64_t size_limit) const;

  StorageContext& context_;
  const uint64_t max_record_bytes_;
  const size_t max_item_count_;
  bool has_put_ = false;
  BlockArena arena_;
  uint64_t record_bytes_ = 0;
  std::vector<ItemReference> items_;
  std::vector<ItemReference> sorted_items_;
  // Index in items_ of each key's newest item. Maintained from the first ExpiryRecord on.
  absl::flat_hash_map<std::pair<SlotId, KeyDigest>, uint32_t> newest_items_;
};

}  // namespace pinkv
