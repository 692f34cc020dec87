// Memory for the arrays of all KeyTables of one index.
//
// The arrays grow through the same sizes at about the same time, so a general allocator is left
// with free blocks that are too small to reuse. Here the arrays of one capacity are packed into
// huge pages without holes: freeing one moves the last into its memory.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/memory_block.h"
#include "storage/keys/key_entry.h"

namespace pinkv {

// The pool keeps a pointer to each non-empty array, so an array never moves, and is destroyed only
// while empty or together with the pool.
struct EntryArray {
  KeyEntry* entries = nullptr;
  uint32_t capacity = 0;
  uint32_t index_in_class = 0;

  std::span<KeyEntry> span() const { return {entries, capacity}; }
};

class EntryPool {
 public:
  // Gives the empty `array` at least `min_capacity` zeroed entries, and at most 12.5% more.
  void Allocate(EntryArray& array, uint32_t min_capacity);
  // Empties `array`. May change the `entries` pointer of any other array.
  void Free(EntryArray& array);

  // Huge pages whose page faults another thread has taken. They are used before new ones, and
  // memory_bytes() excludes them until then.
  std::vector<MemoryBlock>& offered_pages() { return offered_pages_; }

  // Temporary storage for the entries of an array that is resized.
  std::vector<KeyEntry>& scratch() { return scratch_; }
  // Includes in memory_bytes() a change of what a table has allocated by itself.
  void AccountResize(uint64_t old_bytes, uint64_t new_bytes) {
    memory_bytes_ += new_bytes - old_bytes;
  }
  uint64_t memory_bytes() const { return memory_bytes_; }

  // While it is false, no table of the pool has an uncertain key.
  bool has_had_uncertain_key() const { return has_had_uncertain_key_; }
  void RecordUncertainKey() { has_had_uncertain_key_ = true; }

 private:
  struct CapacityClass {
    std::vector<EntryArray*> arrays;  // In allocation order of their memory.
    std::vector<MemoryBlock> blocks;
  };

  char* AllocateMemory(CapacityClass& capacity_class, size_t size);

  std::map<uint32_t, CapacityClass> classes_;
  MemoryBlock spare_page_;  // Passes from a shrinking class to a growing one.
  std::vector<MemoryBlock> offered_pages_;
  std::vector<KeyEntry> scratch_;
  uint64_t memory_bytes_ = 0;
  bool has_had_uncertain_key_ = false;
};

}  // namespace pinkv
