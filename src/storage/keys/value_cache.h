// The values that save the most disk reads per byte, in two queues of memory chunks.
//
// An item's priority is its key's decayed access count divided by its size. The main queue takes
// the items whose priority reaches a threshold, which rises as the queue fills. Other items pass
// through the small probation queue. A cleaner frees each queue's oldest chunk: it moves the items
// that reach the threshold to the main queue, and evicts the rest. See journal/value-cache.md.
//
// The cache has no table of its own. KeyEntry::cache_position holds the position of the key's item,
// or else the key's AccessScore, so remembering the keys outside the cache takes no memory. A chunk
// may also be dropped without cleaning. An outdated position is then recognized because the memory
// there no longer starts with the key's digest, which clients cannot compute.
//
// Invariant: whenever a key's value changes, its entry takes the new position or a score.
#pragma once

#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "base/memory_block.h"
#include "storage/keys/access_score.h"
#include "storage/keys/key_space.h"

namespace pinkv {

class ValueCache {
 public:
  // The views are valid until the next Store or SetCapacity.
  struct Item {
    std::string_view key;
    std::string_view value;
  };
  enum class Access { kRead, kWrite };

  // `tables` has every entry that is passed in. The cleaner changes only their cache_position.
  explicit ValueCache(const SlotTables& tables) : tables_(tables) {}
  ValueCache(const ValueCache&) = delete;
  ValueCache& operator=(const ValueCache&) = delete;

  void Prefetch(const KeyEntry& entry) const;
  std::optional<Item> Find(const KeyEntry& entry) const;
  // Find that counts as an access.
  std::optional<Item> Read(const KeyEntry& entry);
  // Offers the key's current value, which does not point into the cache. A value that was read is
  // stored unless it is too large, and stays while about 1/16 of the capacity is stored after it.
  void Store(SlotId slot, KeyEntry& entry, Item item, Access access);
  // Precedes the removal of `entry`.
  void Erase(const KeyEntry& entry);

  // The position of a scan that visits the frequent items first, and then the others.
  struct ScanCursor {
    bool is_first_pass = true;
    uint32_t chunk_index = 1;
    uint64_t chunk_id = 0;
    uint32_t offset = 0;
  };
  // Gets the slot and the access level of an item, and returns false to end the step.
  using ItemVisitor = absl::FunctionRef<bool(SlotId, Item, int)>;
  // One bounded step. Returns false at the end. Items that move meanwhile may be missed.
  bool Scan(ScanCursor& cursor, ItemVisitor visit) const;
  // Stores the key's current value with another cache's access level, unless it is cached. Returns
  // false, and evicts nothing, if the cache is full.
  bool Adopt(SlotId slot, KeyEntry& entry, Item item, int level);
  // Stores the current value of an uncached key that nobody has asked for, if HasFreeMemory.
  void Prefill(SlotId slot, KeyEntry& entry, Item item);
  // False once a further item would start the cleaner.
  bool HasFreeMemory() const { return memory_bytes() + 2 * GetMaxChunkBytes() <= capacity_bytes_; }
  // True if the main queue is well below the occupancy at which the cache selects its items.
  bool IsUnderfilled() const;

  // At most 4 GiB are used.
  void SetCapacity(uint64_t capacity_bytes);
  uint64_t memory_bytes() const { return probation_.size_bytes + main_.size_bytes; }

 private:
  using Position = uint32_t;
  struct ItemHeader;

  struct Queue {
    std::deque<uint32_t> chunk_indexes;  // Oldest first.
    uint32_t open_index = 0;             // The chunk that takes new items, or 0.
    uint64_t size_bytes = 0;
    uint64_t live_bytes = 0;
  };

  struct Chunk {
    MemoryBlock memory;
    Queue* queue = nullptr;
    uint64_t id = 0;  // Unique in the process.
    uint32_t used_bytes = 0;
    uint32_t cleaned_bytes = 0;
    uint32_t live_bytes = 0;
  };

  ItemHeader* GetHeader(Position position) const;
  // Null if the key has no item.
  ItemHeader* FindHeader(const KeyEntry& entry) const;
  bool IsStorable(const ItemHeader& header, Item item) const;
  void WriteItem(Position position, const ItemHeader& header, Item item);
  uint8_t GetAccessPeriod() const;
  void CountAccess(ItemHeader& header);
  void AdvanceClock(uint64_t byte_count);
  void RequestAging(uint64_t byte_count);
  int64_t GetMainBytes() const;
  // Positive once the threshold is above the lowest priority.
  int64_t ComputeOccupancyExcess() const;
  // The priority that the main queue's occupancy demands.
  int64_t ComputeThreshold() const;
  bool ReachesThreshold(const ItemHeader& header) const;
  // Returns 0 if the item is not worth storing.
  Position AllocateNewItem(const ItemHeader& header);
  // Returns 0 if `queue` needs another chunk and the capacity has no room for it.
  Position AllocateItem(Queue& queue, size_t item_size);
  void ReleaseItem(Position position);
  // Cleans in proportion to `stored_bytes`, while the free memory is low or aging is due.
  void Clean(uint64_t stored_bytes);
  // Returns the bytes that it has examined.
  uint64_t CleanItems(Queue& queue);
  void MoveOrEvictItem(Position position);
  Queue& SelectVictimQueue();
  void DropOldestChunk(Queue& queue);
  uint64_t GetMaxChunkBytes() const;

  const SlotTables& tables_;
  uint64_t capacity_bytes_ = 64 * kMiB;
  std::vector<Chunk> chunks_ = std::vector<Chunk>(1);  // The positions of chunk 0 are scores.
  std::vector<uint32_t> free_indexes_;
  Queue probation_;
  Queue main_;
  int64_t cleaning_credit_bytes_ = 0;
  // Cleaning that the main queue is due even without garbage. Otherwise items that have fallen
  // below the threshold would keep it high, and stay for good.
  uint64_t aging_bytes_ = 0;
  // Set by a decrease of the capacity. The occupancy would then demand more than any priority, and
  // the cleaner would evict the most frequent items with the others.
  std::optional<int64_t> max_threshold_;

  AccessClock clock_;
  uint64_t clock_credit_bytes_ = 0;
  uint64_t access_count_ = 0;
  uint64_t written_bytes_since_read_ = 0;
};

}  // namespace pinkv
