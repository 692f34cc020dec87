// The names of the keys in one range of scan cursors, read in disk order.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/memory_quota.h"
#include "storage/store/store_core.h"

namespace pinkv {

class KeyNameWindow {
 public:
  static constexpr uint64_t kMinBytes = 256 * kKiB;
  static constexpr uint64_t kMaxBytes = kGiB;
  // Without the name: an Entry, and a PlannedRead in a vector that may be half empty.
  static constexpr uint64_t kBytesPerKey = 32;
  // The end() of the last window.
  static constexpr uint64_t kEndCursor = UINT64_MAX;

  // `max_bytes` is in [kMinBytes, kMaxBytes], and is charged to `quota` at once.
  KeyNameWindow(StoreCore& core, MemoryQuota& quota, uint64_t begin, uint64_t max_bytes);

  uint64_t begin() const { return begin_; }
  // Grows during Load.
  uint64_t end() const { return end_; }
  bool is_loading() const { return is_loading_; }
  uint64_t charged_bytes() const { return charged_bytes_; }
  std::optional<uint64_t> GetMeanNameBytes() const;

  // Selects as many keys as fit if their names have `mean_name_bytes`, and reads them while
  // `is_needed` returns true. It omits records that are large, in the log, moved or unreadable.
  Task<> Load(uint64_t mean_name_bytes, std::function<bool()> is_needed);
  // May be called during Load.
  std::optional<std::string_view> FindName(const KeyHasher& hasher, SlotId slot,
                                           const KeyDigest& digest) const;
  // Frees the memory in steps. Only the destructor may follow.
  Task<> Release();

 private:
  struct Entry {
    uint64_t cursor = 0;
    uint32_t name_offset = 0;  // In the concatenation of full-size name_chunks_.
    uint32_t name_size = 0;    // 0 unless the name is loaded.
  };

  // An extent is an aligned range of kExtentBytes of one value segment.
  struct PlannedRead {
    uint32_t entry_index;
    uint32_t extent_offset : 22;
    uint32_t size_class : 10;
  };

  Task<> SelectKeys(uint64_t mean_name_bytes);
  void AddKey(SlotId slot, const KeyEntry& key);
  Task<> ReadNextExtent();
  // `reads` are sorted by offset, and are fetched in one disk read.
  Task<> ReadNames(ValueLocation extent, std::span<const PlannedRead> reads);
  void StoreName(Entry& entry, std::string_view name);
  uint64_t GetIndexBytes() const;

  StoreCore& core_;
  MemoryReservation reservation_;
  uint64_t charged_bytes_;
  uint64_t begin_;
  uint64_t end_;
  bool is_loading_ = true;
  std::deque<Entry> entries_;  // Sorted by cursor.
  std::vector<std::string> name_chunks_;
  uint64_t name_count_ = 0;
  uint64_t name_bytes_ = 0;
  // By the ValueLocation::bits of the extent's first byte.
  std::map<uint64_t, std::vector<PlannedRead>> unread_extents_;
};

}  // namespace pinkv
