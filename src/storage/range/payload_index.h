// A hash table from (space index, key) to a memtable entry, so that a lookup descends no tree.
//
// The hash function is seeded per process, against collisions that a client chooses. Neither
// results nor memory use depend on the seed.
#pragma once

#include <string_view>
#include <vector>

#include "base/memory_block.h"

namespace pinkv::range {

// Followed in memory by the key and the value.
struct Payload {
  uint32_t key_size : 29;
  int32_t weight : 3;  // Maintained for indexed entries only.
  uint32_t value_size;
  uint32_t score_update_number = UINT32_MAX;  // Of a sorted set's field: see Memtable::Write.

  size_t GetSize() const { return sizeof(Payload) + key_size + value_size; }
  char* bytes() { return reinterpret_cast<char*>(this + 1); }
  std::string_view key() { return {bytes(), key_size}; }
  std::string_view value() { return {bytes() + key_size, value_size}; }
};

class PayloadIndex {
 public:
  // Equal keys of different spaces have different hashes.
  static uint32_t ComputeHash(uint32_t space, std::string_view key);

  // Null if the key is absent.
  Payload* Find(uint32_t hash, std::string_view key) const;
  // A null `payload` removes the key.
  void Assign(uint32_t hash, std::string_view key, Payload* payload);

  void PrefetchCell(uint32_t hash) const;
  // Follows PrefetchCell. Returns false if no key has `hash`.
  bool PrefetchPayload(uint32_t hash) const;

  size_t GetMemoryBytes() const { return capacity_ * sizeof(Cell); }

 private:
#pragma pack(push, 4)
  struct Cell {
    Payload* payload;  // Null in an empty cell.
    uint32_t hash;
  };
#pragma pack(pop)
  static constexpr size_t kCellsPerPage = kHugePageBytes / sizeof(Cell);

  Cell& GetCell(size_t index) const;
  size_t GetHomeIndex(uint32_t hash) const { return hash * capacity_ >> 32; }
  size_t GetNextIndex(size_t index) const { return index + 1 == capacity_ ? 0 : index + 1; }
  // The index of the first cell from the home of `hash` that is empty or satisfies `is_match`.
  size_t FindCell(uint32_t hash, auto is_match) const;
  size_t FindCellOfKey(uint32_t hash, std::string_view key) const;
  void EraseCell(size_t index);
  void Grow();

  // Linear probing, at most three quarters full.
  std::vector<MemoryBlock> pages_;
  size_t capacity_ = 0;
  size_t key_count_ = 0;
};

}  // namespace pinkv::range
