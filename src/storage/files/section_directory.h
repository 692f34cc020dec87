// The directory of a section file: its layout and checksums. See docs/formats/section-file.md.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slots.h"
#include "storage/files/file_registry.h"

namespace pinkv {

// Each section is checksummed in chunks of this size, counted from its start. The last is shorter.
inline constexpr uint64_t kChunkBytes = 64 * kKiB;

constexpr uint64_t CountChunks(uint64_t section_size) {
  return AlignUp(section_size, kChunkBytes) / kChunkBytes;
}

struct Section {
  SlotId slot;
  uint64_t offset : 48 = 0;  // In the file. Has no particular alignment, and changes in a transfer.
  uint64_t size = 0;
  uint64_t tag = 0;  // Defined by the section's format, for example the offset of its index.

  // A section's index is its bytes from offset `tag` to its end.
  uint64_t GetIndexSize() const { return size - std::min(tag, size); }
};
static_assert(sizeof(Section) == 24);

// An index of a section other than its last one.
struct InnerIndex {
  SlotId slot;
  uint64_t offset = 0;  // In the section.
  uint64_t size = 0;
};

// The index copy of a salted file ends with a checksum of this size.
inline constexpr uint64_t kIndexCopyChecksumBytes = sizeof(uint64_t);

struct SectionDirectory {
  // Fails with kCorruption unless `encoded` is a result of Encode.
  static Result<SectionDirectory> Decode(std::string_view encoded);
  // The size of the result of Encode at the start of `bytes`, or nullopt if there is none.
  static std::optional<size_t> MeasureEncoding(std::string_view bytes);
  // Fails with kCorruption unless the checksum of the encoded directory is `expected_checksum`.
  // If the trailer of a salted file is damaged, it reads the duplicate.
  static Task<Result<SectionDirectory>> Read(FileRef file, uint64_t expected_checksum);

  // Contains no offsets, so it depends on the content of the sections alone.
  std::string Encode() const;
  // The end of the last section.
  uint64_t GetDataEnd() const {
    return sections.empty() ? 0 : sections.back().offset + sections.back().size;
  }
  // Where the index copy starts if there is one, and where the directory starts.
  uint64_t GetIndexCopyOffset() const { return AlignUp(GetDataEnd(), kBlockSize); }
  uint64_t ComputeTrailerOffset() const;
  // Without its padding.
  uint64_t ComputeIndexCopySize() const;
  // The offset of an element of `inner_indexes` in the file.
  uint64_t FindFileOffset(const InnerIndex& index) const;
  // The sections outside `slots`, at their unchanged offsets.
  SectionDirectory DropSlots(const SlotSet& slots) const;

  std::vector<Section> sections;          // In increasing slot order.
  std::vector<uint64_t> chunk_checksums;  // Of all sections, in order.
  bool has_index_copy = false;            // See section_indexes.h. Stored in the footer.
  // A part of the checksum of each record, block and index, so that those of another file fail it.
  // 0 in a file of format level 3 or lower. A salted file always has an index copy.
  uint32_t salt = 0;
  std::vector<InnerIndex> inner_indexes{};  // In file order. Only a salted file lists them.
};

struct DirectoryLocation {
  size_t offset = 0;
  size_t size = 0;
};

// Where the footer at the end of `tail` says that the directory is in `tail`.
std::optional<DirectoryLocation> LocateDirectory(std::string_view tail);

// The last blocks of a section file.
Buffer BuildSectionFileTrailer(const SectionDirectory& directory,
                               std::string_view encoded_directory);
// An upper bound of the size of the trailer.
uint64_t ComputeMaxTrailerSize(uint64_t file_size);

}  // namespace pinkv
