#include "storage/keys/entry_pool.h"

#include <algorithm>
#include <cstring>

namespace pinkv {
namespace {

// A class takes huge pages only beyond this size, so that a partly used page matters little.
constexpr size_t kHeapBytesPerClass = 4 * kMiB;
constexpr size_t kMaxPackedArrayBytes = kHugePageBytes / 16;

}  // namespace

void EntryPool::Allocate(EntryArray& array, uint32_t min_capacity) {
  array.capacity = AlignUp(min_capacity, std::max(std::bit_floor(min_capacity) / 8, 1U));
  const size_t size = array.capacity * sizeof(KeyEntry);
  CapacityClass& capacity_class = classes_[array.capacity];
  array.entries =
      static_cast<KeyEntry*>(std::memset(AllocateMemory(capacity_class, size), 0, size));
  array.index_in_class = capacity_class.arrays.size();
  capacity_class.arrays.push_back(&array);
}

char* EntryPool::AllocateMemory(CapacityClass& capacity_class, size_t size) {
  auto& [arrays, blocks] = capacity_class;
  if (!arrays.empty()) {
    char* used_end = reinterpret_cast<char*>(arrays.back()->entries) + size;
    if (used_end - blocks.back().data() + size <= blocks.back().size()) return used_end;
  }
  const bool uses_page = arrays.size() * size >= kHeapBytesPerClass && size <= kMaxPackedArrayBytes;
  if (uses_page && spare_page_.size() > 0) {
    return blocks.emplace_back(std::move(spare_page_)).data();
  }
  if (uses_page && !offered_pages_.empty()) {
    blocks.push_back(std::move(offered_pages_.back()));
    offered_pages_.pop_back();
  } else {
    blocks.emplace_back(uses_page ? kHugePageBytes : size);
  }
  memory_bytes_ += blocks.back().size();
  return blocks.back().data();
}

void EntryPool::Free(EntryArray& array) {
  if (array.capacity == 0) return;
  auto& [arrays, blocks] = classes_[array.capacity];
  EntryArray& last = *arrays.back();
  const bool empties_block = reinterpret_cast<char*>(last.entries) == blocks.back().data();
  if (&last != &array) {
    std::ranges::copy(last.span(), array.entries);
    last = array;
    arrays[array.index_in_class] = &last;
  }
  array = {};
  arrays.pop_back();
  if (empties_block) {
    if (blocks.back().size() == kHugePageBytes) std::swap(spare_page_, blocks.back());
    memory_bytes_ -= blocks.back().size();
    blocks.pop_back();
  }
  if (arrays.size() < arrays.capacity() / 4) {
    arrays.shrink_to_fit();
    blocks.shrink_to_fit();
  }
}

}  // namespace pinkv
