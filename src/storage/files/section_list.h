// The sections of an open file, in about five bytes each.
//
// A checkpoint of a shard with thousands of slots writes nearly as many sections as records, so
// unpacked sections would take as much memory as the keys. See journal/section-list.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/files/section_directory.h"

namespace pinkv {

// Decodes one section after another. Valid as long as its SectionList.
class SectionIterator {
 public:
  using iterator_category = std::input_iterator_tag;
  using value_type = Section;
  using difference_type = ptrdiff_t;

  Section operator*() const { return section_; }
  // Valid until the iterator changes.
  const Section* operator->() const { return &section_; }
  SectionIterator& operator++();
  SectionIterator operator++(int) {
    const SectionIterator previous = *this;
    ++*this;
    return previous;
  }
  bool operator==(const SectionIterator& other) const {
    return section_.slot == other.section_.slot;
  }

  // The total size of the indexes of all earlier sections. See section_indexes.h.
  uint64_t index_offset() const { return index_offset_; }
  // The number of chunks of all earlier sections.
  size_t chunk_index() const { return chunk_index_; }

 private:
  friend class SectionList;

  // At the end, an empty section of slot kSlotCount whose offset is the end of the data.
  Section section_;
  uint64_t index_offset_ = 0;
  size_t chunk_index_ = 0;
  std::string_view remaining_bytes_;
};

// Consecutive sections of a SectionList.
struct SectionRange {
  SectionIterator first;
  SectionIterator limit;

  SectionIterator begin() const { return first; }
  SectionIterator end() const { return limit; }
  bool empty() const { return first == limit; }
  uint64_t CountBytes() const { return limit->offset - first->offset; }
  uint64_t CountIndexBytes() const { return limit.index_offset() - first.index_offset(); }
};

class SectionList {
 public:
  // `sections` are in increasing slot order, and adjacent from offset 0 on.
  explicit SectionList(std::span<const Section> sections);
  SectionList(const SectionList&) = delete;
  SectionList& operator=(const SectionList&) = delete;

  SectionIterator begin() const { return samples_.front(); }
  SectionIterator end() const { return end_; }
  size_t size() const { return size_; }
  uint64_t data_end() const { return end_->offset; }

  // The first section whose slot is at least `slot`.
  SectionIterator FindLowerBound(SlotId slot) const;
  std::optional<Section> FindSection(SlotId slot) const;
  // The section that contains the byte at `offset`, or end().
  SectionIterator FindSectionAt(uint64_t offset) const;
  SectionRange SelectSlots(SlotRange slots) const;
  uint64_t GetMemoryBytes() const;

 private:
  // Three varints per section: the increase of the slot, the size, and the size minus the tag.
  std::string bytes_;
  std::vector<SectionIterator> samples_;  // At regular intervals, from begin() on.
  SectionIterator end_;
  size_t size_;
};

}  // namespace pinkv
