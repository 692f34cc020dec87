// The indexes of a value segment's sections, copied from a download as it passes through memory.
// Indexes lie between the records, so loading them from disk reads most of the file again.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <string_view>

#include "retention/section_directory.h"

namespace pinkv {

// A section's index is its bytes from offset `tag` to its end.
inline uint64_t CountIndexBytes(std::span<const Section> sections) {
  uint64_t byte_count = 0;
  for (const Section& section : sections) {
    byte_count += section.size - std::min(section.tag, section.size);
  }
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

}  // namespace pinkv
