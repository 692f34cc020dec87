#include "storage/files/section_list.h"

#include <algorithm>

#include "base/check.h"
#include "base/encoding.h"

namespace pinkv {

// A search decodes half as many sections on average.
constexpr size_t kSampleInterval = 64;

SectionIterator& SectionIterator::operator++() {
  index_offset_ += section_.GetIndexSize();
  chunk_index_ += CountChunks(section_.size);
  section_.offset += section_.size;
  ByteReader reader(remaining_bytes_);
  section_.slot.value += reader.ReadVarint();
  section_.size = reader.ReadVarint();
  section_.tag = section_.size - reader.ReadVarint();
  remaining_bytes_ = reader.remaining();
  return *this;
}

// Three varints.
constexpr size_t kTypicalSectionBytes = 5;

SectionList::SectionList(std::span<const Section> sections) : size_(sections.size()) {
  bytes_.reserve(kTypicalSectionBytes * (sections.size() + 1));
  SlotId previous_slot;
  const auto append_section = [&](const Section& section) {
    AppendVarint(bytes_, section.slot.value - std::exchange(previous_slot, section.slot).value);
    AppendVarint(bytes_, section.size);
    AppendVarint(bytes_, section.size - section.tag);
  };
  for (const Section& section : sections) append_section(section);
  append_section({.slot = SlotId{kSlotCount}});
  bytes_.shrink_to_fit();

  samples_.reserve(size_ / kSampleInterval + 1);
  end_.remaining_bytes_ = bytes_;
  for (size_t index = 0; index <= size_; ++index) {
    ++end_;
    PINKV_CHECK(index == size_ || end_->offset == sections[index].offset,
                "the section of slot {} does not start at the end of its predecessor", end_->slot);
    if (index % kSampleInterval == 0) samples_.push_back(end_);
  }
}

SectionIterator SectionList::FindLowerBound(SlotId slot) const {
  // Most searches are for all slots.
  if (slot >= end_->slot) return end_;
  if (slot <= samples_.front()->slot) return samples_.front();
  SectionIterator section = *std::prev(std::ranges::upper_bound(
      samples_, slot, {}, [](const SectionIterator& sample) { return sample->slot; }));
  while (section->slot < slot) ++section;
  return section;
}

std::optional<Section> SectionList::FindSection(SlotId slot) const {
  const SectionIterator section = FindLowerBound(slot);
  return section != end_ && section->slot == slot ? std::optional(*section) : std::nullopt;
}

SectionIterator SectionList::FindSectionAt(uint64_t offset) const {
  if (offset >= data_end()) return end_;
  SectionIterator section = *std::prev(std::ranges::upper_bound(
      samples_, offset, {},
      [](const SectionIterator& sample) -> uint64_t { return sample->offset; }));
  while (section->offset + section->size <= offset) ++section;
  return section;
}

SectionRange SectionList::SelectSlots(SlotRange slots) const {
  return {FindLowerBound(slots.first),
          FindLowerBound({static_cast<uint16_t>(slots.last.value + 1)})};
}

uint64_t SectionList::GetMemoryBytes() const {
  return bytes_.size() + samples_.size() * sizeof(SectionIterator);
}

}  // namespace pinkv
