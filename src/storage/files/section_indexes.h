// The indexes of a value segment's sections. They lie between the records, so a file with many
// sections also has an index copy: all of them, concatenated. It is not transferred; the receiver
// of a file builds it again. See journal/restart-speed.md.
//
// Every salted file has an index copy, also that of a range run, so that a damaged index does not
// prevent a restart. It continues with the inner indexes and a checksum.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <string_view>

#include "storage/files/section_directory.h"

namespace pinkv {

// The copy takes about 15 bytes per key, and saves one disk read per section at a restart.
inline bool NeedsIndexCopy(std::span<const Section> sections) { return sections.size() > 128; }

inline uint64_t CountIndexBytes(std::span<const Section> sections) {
  uint64_t byte_count = 0;
  for (const Section& section : sections) byte_count += section.GetIndexSize();
  return byte_count;
}

// Appends to `indexes` those of `bytes`, which start at `file_offset`, that belong to an index.
inline void AppendIndexBytes(std::span<const Section> sections, uint64_t file_offset,
                             std::string_view bytes, std::string& indexes) {
  const uint64_t end_offset = file_offset + bytes.size();
  auto section = std::ranges::upper_bound(sections, file_offset, {}, [](const Section& candidate) {
    return candidate.offset + candidate.size;
  });
  for (; section != sections.end() && section->offset < end_offset; ++section) {
    const uint64_t begin =
        std::max(file_offset, section->offset + std::min(section->tag, section->size));
    const uint64_t end = std::min(end_offset, section->offset + section->size);
    if (begin < end) indexes.append(bytes.substr(begin - file_offset, end - begin));
  }
}

// The same for the bytes of the inner indexes.
inline void AppendInnerIndexBytes(const SectionDirectory& directory, uint64_t file_offset,
                                  std::string_view bytes, std::string& indexes) {
  for (const InnerIndex& index : directory.inner_indexes) {
    const uint64_t index_offset = directory.FindFileOffset(index);
    const uint64_t begin = std::max(file_offset, index_offset);
    const uint64_t end = std::min(file_offset + bytes.size(), index_offset + index.size);
    if (begin < end) indexes.append(bytes.substr(begin - file_offset, end - begin));
  }
}

// All blocks between the sections and the trailer: the index copy and the directory's duplicate.
std::string BuildSaltedIndexCopy(const SectionDirectory& directory,
                                 std::string_view encoded_directory, std::string last_indexes,
                                 std::string_view inner_indexes);

}  // namespace pinkv
