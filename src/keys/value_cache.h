// Frequently used keys and values, in two queues of memory chunks.
//
// A new item enters the small probation queue, so keys that are used once do not evict the others.
// It enters the main queue if it is used again near its eviction, or soon after it. An item of the
// main queue is stored again if it is used near its eviction. See journal/value-cache.md.
//
// The cache has no table of its own: each KeyEntry holds the position of its item, which does not
// depend on where the record is on disk. Eviction reuses a queue's oldest chunk and updates no
// entry. An outdated position is recognized because the memory there no longer starts with the
// key's digest, which clients cannot compute.
//
// Invariant: whenever a key's value changes or is stored again, its entry takes the new position.
#pragma once

#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "base/memory_block.h"

namespace pinkv {

class ValueCache {
 public:
  // Has 27 bits. Position 0 never holds an item.
  using Position = uint32_t;

  // The views are valid until the next Store or SetCapacity.
  struct Item {
    std::string_view key;
    std::string_view value;
    bool is_near_eviction = false;  // Storing it again would keep it longer.
  };

  std::optional<Item> Find(Position position, const KeyDigest& digest) const;
  void Prefetch(Position position, size_t record_size) const;
  // Returns the item's position, or 0 if it is too large. `previous` is the key's current position.
  // `key` and `value` do not point into the cache.
  Position Store(Position previous, const KeyDigest& digest, std::string_view key,
                 std::string_view value);

  // At most 4 GiB are used.
  void SetCapacity(uint64_t capacity_bytes);
  // Excludes the history of new items, which takes about 1% of the capacity.
  uint64_t memory_bytes() const { return probation_.size_bytes() + main_.size_bytes(); }
  uint64_t read_count() const { return read_count_; }
  void CountRead() { ++read_count_; }

 private:
  // Offsets count the bytes of all chunks that the queue has ever had.
  struct Queue {
    std::deque<uint32_t> chunk_indexes;  // Oldest first.
    uint32_t newest_index = 0;           // 0 if the queue is empty.
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
    uint64_t near_eviction_end = 0;  // Chunks with a lower offset are near eviction.

    uint64_t size_bytes() const { return end_offset - begin_offset; }
  };

  struct Chunk {
    MemoryBlock memory;
    uint64_t queue_offset = 0;
    uint32_t used_bytes = 0;
    bool is_main = false;
  };

  bool IsNearEviction(const Chunk& chunk) const {
    return chunk.queue_offset < (chunk.is_main ? main_ : probation_).near_eviction_end;
  }
  // The memory of the key's item, or an empty view.
  std::string_view FindItemBytes(Position position, const KeyDigest& digest) const;
  // Adds a key without an item to the history. Returns whether it was there already.
  bool RecordNewItem(const KeyDigest& digest);
  // Returns 0 if the capacity does not allow an item of `item_size` bytes.
  Position AllocateItem(Queue& queue, size_t item_size);
  bool StartChunk(Queue& queue, size_t item_size);
  MemoryBlock EvictChunk(uint64_t added_probation_bytes);
  void UpdateEvictionThresholds();

  uint64_t capacity_bytes_ = 64 * kMiB;
  std::vector<Chunk> chunks_ = std::vector<Chunk>(1);  // Chunk 0 stays empty.
  uint64_t read_count_ = 0;
  Queue probation_;
  Queue main_;
  std::vector<uint32_t> free_indexes_;
  // A direct-mapped table of digest fingerprints. It is empty until the cache is full.
  std::vector<uint16_t> history_;
};

}  // namespace pinkv
