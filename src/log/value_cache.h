// Recently written or read keys and values, in a queue of memory chunks.
//
// The cache has no table of its own: each KeyEntry holds the position of its item, which does not
// depend on where the record is on disk. Eviction reuses the oldest chunk and updates no entry.
// An outdated position is recognized because the memory there no longer starts with the key's
// digest, which clients cannot compute.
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
    bool is_near_eviction = false;
  };

  std::optional<Item> Find(Position position, const KeyDigest& digest) const;
  void Prefetch(Position position, size_t record_size) const;
  // Returns the item's position, or 0 if it is too large. `previous` is the key's current position.
  // `key` and `value` do not point into the cache.
  Position Store(Position previous, const KeyDigest& digest, std::string_view key,
                 std::string_view value);

  // At most 4 GiB are used.
  void SetCapacity(uint64_t capacity_bytes);
  uint64_t memory_bytes() const { return memory_bytes_; }

 private:
  struct Chunk {
    MemoryBlock memory;
    size_t used_bytes = 0;
    uint64_t queue_end = 0;  // The value of queued_bytes_ when this chunk was the newest.
  };

  // Returns false if the capacity does not allow an item of `item_size` bytes.
  bool StartChunk(size_t item_size);
  MemoryBlock EvictChunk();

  uint64_t capacity_bytes_ = 64 * kMiB;
  uint64_t memory_bytes_ = 0;
  uint64_t queued_bytes_ = 0;                          // The total size of all chunks ever started.
  std::vector<Chunk> chunks_ = std::vector<Chunk>(1);  // Chunk 0 stays empty.
  uint32_t newest_index_ = 0;
  std::deque<uint32_t> queue_;  // Chunk indexes, oldest first.
  std::vector<uint32_t> free_indexes_;
};

}  // namespace pinkv
