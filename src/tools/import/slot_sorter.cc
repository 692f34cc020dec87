#include "tools/import/slot_sorter.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace pinkv {
namespace {

// About 15 small keys for each of 16,384 slots.
constexpr size_t kMaxBufferedBytes = 32 * kMiB;
constexpr size_t kPrefetchDistance = 8;
constexpr size_t kCacheLineBytes = 64;

}  // namespace

bool SlotSorter::IsFull() const { return bytes_.size() >= kMaxBufferedBytes; }

void SlotSorter::AddCommand(SlotId slot, Arguments arguments) {
  PINKV_CHECK(taken_count_ == 0 && std::in_range<uint32_t>(bytes_.size()));
  locations_.push_back(
      {__builtin_bitreverse16(slot.value), slot, static_cast<uint32_t>(bytes_.size())});
  AppendVarint(bytes_, arguments.size());
  for (const std::string_view argument : arguments) AppendLengthPrefixed(bytes_, argument);
}

std::optional<SlotSorter::Entry> SlotSorter::TakeCommand() {
  if (taken_count_ == locations_.size()) {
    bytes_.clear();
    locations_.clear();
    taken_count_ = 0;
    return std::nullopt;
  }
  if (taken_count_ == 0) std::ranges::sort(locations_);
  if (const size_t index = taken_count_ + kPrefetchDistance; index < locations_.size()) {
    __builtin_prefetch(bytes_.data() + locations_[index].offset);
    __builtin_prefetch(bytes_.data() +
                       std::min(locations_[index].offset + kCacheLineBytes, bytes_.size()));
  }
  const Location location = locations_[taken_count_++];
  ByteReader reader(std::string_view(bytes_).substr(location.offset));
  arguments_.resize(reader.ReadVarint());
  for (std::string_view& argument : arguments_) argument = reader.ReadLengthPrefixed();
  return Entry{location.slot, arguments_};
}

}  // namespace pinkv
