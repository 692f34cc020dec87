#include "storage/range/payload_index.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace pinkv::range {

uint32_t PayloadIndex::ComputeHash(uint32_t space, std::string_view key) {
  // Debian's Abseil would hash a std::string_view without its seed.
  const uint64_t key_hash = absl::Hash<absl::string_view>()({key.data(), key.size()});
  // The multiplier is odd, so the product identifies `space`.
  return static_cast<uint32_t>(key_hash >> 32) + space * 0x9e3779b1U;
}

inline PayloadIndex::Cell& PayloadIndex::GetCell(size_t index) const {
  return reinterpret_cast<Cell*>(pages_[index / kCellsPerPage].data())[index % kCellsPerPage];
}

size_t PayloadIndex::FindCell(uint32_t hash, auto is_match) const {
  for (size_t index = GetHomeIndex(hash);; index = GetNextIndex(index)) {
    const Cell cell = GetCell(index);
    if (cell.payload == nullptr || (cell.hash == hash && is_match(cell.payload))) return index;
  }
}

size_t PayloadIndex::FindCellOfKey(uint32_t hash, std::string_view key) const {
  return FindCell(hash, [key](Payload* payload) { return payload->key() == key; });
}

Payload* PayloadIndex::Find(uint32_t hash, std::string_view key) const {
  return capacity_ == 0 ? nullptr : GetCell(FindCellOfKey(hash, key)).payload;
}

void PayloadIndex::Assign(uint32_t hash, std::string_view key, Payload* payload) {
  if (4 * key_count_ >= 3 * capacity_) Grow();
  const size_t index = FindCellOfKey(hash, key);
  const bool is_present = GetCell(index).payload != nullptr;
  if (payload != nullptr) {
    GetCell(index) = {payload, hash};
    key_count_ += is_present ? 0 : 1;
  } else if (is_present) {
    EraseCell(index);
  }
}

void PayloadIndex::PrefetchCell(uint32_t hash) const {
  if (capacity_ > 0) PrefetchMemory(&GetCell(GetHomeIndex(hash)), 0, 2 * kCacheLineBytes);
}

bool PayloadIndex::PrefetchPayload(uint32_t hash) const {
  if (capacity_ == 0) return false;
  const Payload* payload = GetCell(FindCell(hash, [](Payload*) { return true; })).payload;
  if (payload != nullptr) PrefetchMemory(payload, 0, 2 * kCacheLineBytes);
  return payload != nullptr;
}

// Moves later cells into the gap, unless that would put them before their home.
void PayloadIndex::EraseCell(size_t index) {
  for (size_t next = GetNextIndex(index); GetCell(next).payload != nullptr;
       next = GetNextIndex(next)) {
    const auto get_distance = [&](size_t from) {
      return next - from + (next < from ? capacity_ : 0);
    };
    if (get_distance(GetHomeIndex(GetCell(next).hash)) < get_distance(index)) continue;
    GetCell(index) = GetCell(next);
    index = next;
  }
  GetCell(index) = {};
  --key_count_;
}

void PayloadIndex::Grow() {
  const PayloadIndex previous = std::exchange(*this, {});
  key_count_ = previous.key_count_;
  // Doubling from here reaches almost exactly one page.
  capacity_ = std::max(2 * previous.capacity_, kCellsPerPage >> 12);
  if (capacity_ > kCellsPerPage / 2)
    capacity_ = (capacity_ + kCellsPerPage - 1) / kCellsPerPage * kCellsPerPage;
  const size_t page_bytes = capacity_ < kCellsPerPage ? capacity_ * sizeof(Cell) : kHugePageBytes;
  while (pages_.size() * kCellsPerPage < capacity_) {
    std::memset(pages_.emplace_back(page_bytes).data(), 0, page_bytes);
  }
  // Cells are almost in hash order, so both tables are accessed sequentially.
  for (size_t index = 0; index < previous.capacity_; ++index) {
    const Cell cell = previous.GetCell(index);
    if (cell.payload != nullptr)
      GetCell(FindCell(cell.hash, [](Payload*) { return false; })) = cell;
  }
}

}  // namespace pinkv::range
