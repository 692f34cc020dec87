#include "storage/files/section_directory.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/encoding.h"
#include "runtime/async/media_error.h"
#include "storage/files/section_indexes.h"

namespace pinkv {
namespace {

constexpr uint64_t kMagic = 0x4345'5356'4b4e'4950;  // "PINKVSEC"
constexpr uint32_t kPlainVersion = 1;
constexpr uint32_t kIndexCopyVersion = 2;
constexpr uint32_t kSaltedVersion = 3;
// Starts the directory of a salted file. No section count has this value.
constexpr uint64_t kSaltMarker = kSlotCount + 1;
// A slot, two varints, and the checksum of a chunk.
constexpr uint64_t kMaxEntryBytes = 30;
constexpr uint64_t kTypicalEntryBytes = 16;
constexpr uint64_t kMaxDataBytes = uint64_t{1} << 47;

struct Footer {
  uint64_t directory_checksum = 0;
  uint32_t directory_size = 0;
  uint32_t format_version = 0;
  uint64_t magic = kMagic;
};

uint64_t GetTrailerSize(uint64_t directory_size) {
  return AlignUp(directory_size + sizeof(Footer), kBlockSize);
}

uint32_t GetFormatVersion(const SectionDirectory& directory) {
  if (directory.salt != 0) return kSaltedVersion;
  return directory.has_index_copy ? kIndexCopyVersion : kPlainVersion;
}

Footer MakeFooter(const SectionDirectory& directory, std::string_view encoded_directory) {
  return {.directory_checksum = ComputeChecksum(encoded_directory),
          .directory_size = static_cast<uint32_t>(encoded_directory.size()),
          .format_version = GetFormatVersion(directory)};
}

// The size of the blocks between the sections and the trailer.
uint64_t CountRedundantBytes(const SectionDirectory& directory, uint64_t directory_size) {
  const uint64_t duplicate_size = directory.salt != 0 ? directory_size + sizeof(Footer) : 0;
  return AlignUp(directory.ComputeIndexCopySize() + duplicate_size, kBlockSize);
}

void ParseInnerIndexes(ByteReader& reader, SectionDirectory& directory) {
  uint64_t previous_end = 0;
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
    const InnerIndex index{reader.ReadFixed<SlotId>(), reader.ReadVarint(), reader.ReadVarint()};
    const auto section =
        std::ranges::lower_bound(directory.sections, index.slot, {}, &Section::slot);
    if (section == directory.sections.end() || section->slot != index.slot ||
        index.offset > section->size || index.size > section->size - index.offset ||
        section->offset + index.offset < previous_end) {
      return reader.MarkInvalid();
    }
    previous_end = section->offset + index.offset + index.size;
    directory.inner_indexes.push_back(index);
  }
}

SectionDirectory ParseDirectory(ByteReader& reader) {
  SectionDirectory directory;
  uint64_t section_count = reader.ReadVarint();
  if (section_count == kSaltMarker) {
    directory.has_index_copy = true;
    directory.salt = reader.ReadFixed<uint32_t>();
    if (directory.salt == 0) reader.MarkInvalid();
    section_count = reader.ReadVarint();
  }
  directory.sections.reserve(std::min<uint64_t>(section_count, kSlotCount));
  directory.chunk_checksums.reserve(directory.sections.capacity());
  for (uint64_t offset = 0, min_slot = 0; section_count > 0 && reader.ok(); --section_count) {
    const auto slot = reader.ReadFixed<SlotId>();
    const uint64_t size = reader.ReadVarint();
    const uint64_t tag = reader.ReadVarint();
    if (slot.value < min_slot || slot.value >= kSlotCount || size > kMaxDataBytes - offset) {
      reader.MarkInvalid();
    }
    directory.sections.emplace_back(slot, std::exchange(offset, offset + size), size, tag);
    min_slot = slot.value + 1;
    for (uint64_t count = CountChunks(size); count > 0 && reader.ok(); --count) {
      directory.chunk_checksums.push_back(reader.ReadFixed<uint64_t>());
    }
  }
  if (directory.salt != 0) ParseInnerIndexes(reader, directory);
  return directory;
}

// Reads the trailer or its duplicate, whichever ends at the offset `end`.
Task<Result<SectionDirectory>> ReadTrailer(const DataFile& file, uint64_t end,
                                           uint64_t expected_checksum) {
  const auto make_corruption = [&](std::string_view cause) {
    return MakeError(ErrorCode::kCorruption, "section file {} is damaged: {}", file.path(), cause);
  };
  const uint64_t file_size = file.file().size();
  if (file_size == 0 || file_size % kBlockSize != 0) {
    co_return make_corruption(fmt::format("invalid file size {}", file_size));
  }
  CO_ASSIGN_OR_RETURN(Buffer trailer, co_await file.file().Read(end - kBlockSize, kBlockSize));
  const auto footer = LoadFixed<Footer>(trailer.data() + kBlockSize - sizeof(Footer));
  const uint64_t trailer_size = GetTrailerSize(footer.directory_size);
  if (footer.magic != kMagic || trailer_size > end) {
    co_return make_corruption("invalid footer");
  }
  if (footer.directory_checksum != expected_checksum) {
    co_return make_corruption(fmt::format("checksum is {:016x}, expected {:016x}",
                                          footer.directory_checksum, expected_checksum));
  }
  // The table that names a file rejects newer formats, so another version here is damage.
  if (footer.format_version < kPlainVersion || footer.format_version > kSaltedVersion) {
    co_return make_corruption(fmt::format("format version is {}, expected {} to {}",
                                          footer.format_version, kPlainVersion, kSaltedVersion));
  }
  if (trailer_size > kBlockSize) {
    CO_ASSIGN_OR_RETURN(trailer, co_await file.file().Read(end - trailer_size, trailer_size));
  }
  // The duplicate has no padding before its footer.
  const uint64_t offset =
      end == file_size ? 0 : trailer_size - sizeof(Footer) - footer.directory_size;
  const std::string_view encoded = trailer.view().substr(offset, footer.directory_size);
  if (ComputeChecksum(encoded) != expected_checksum) {
    co_return make_corruption("wrong directory checksum");
  }
  Result<SectionDirectory> directory = SectionDirectory::Decode(encoded);
  if (!directory) co_return make_corruption(directory.error().message);
  directory->has_index_copy = footer.format_version != kPlainVersion;
  if (footer.format_version != GetFormatVersion(*directory)) {
    co_return make_corruption(
        fmt::format("format version {} contradicts the directory", footer.format_version));
  }
  if (directory->GetIndexCopyOffset() + CountRedundantBytes(*directory, encoded.size()) +
          trailer_size !=
      file_size) {
    co_return make_corruption(fmt::format("file size {} contradicts the directory", file_size));
  }
  co_return directory;
}

}  // namespace

std::optional<size_t> SectionDirectory::MeasureEncoding(std::string_view bytes) {
  ByteReader reader(bytes);
  ParseDirectory(reader);
  return reader.ok() ? std::optional(bytes.size() - reader.remaining().size()) : std::nullopt;
}

Result<SectionDirectory> SectionDirectory::Decode(std::string_view encoded) {
  ByteReader reader(encoded);
  SectionDirectory directory = ParseDirectory(reader);
  if (!reader.ok() || !reader.empty()) {
    return MakeError(ErrorCode::kCorruption, "malformed section directory of {} bytes",
                     encoded.size());
  }
  return directory;
}

Task<Result<SectionDirectory>> SectionDirectory::Read(FileRef file, uint64_t expected_checksum) {
  const uint64_t file_size = file->file().size();
  Result<SectionDirectory> last = co_await ReadTrailer(*file, file_size, expected_checksum);
  if (last || !IsMediaError(last.error())) co_return last;
  // The damaged footer does not tell where the duplicate ends.
  const uint64_t max_size =
      AlignDown(std::min(file_size / 2, ComputeMaxTrailerSize(file_size)), kBlockSize);
  if (max_size == 0) co_return last;
  const Result<Buffer> blocks =
      co_await file->file().Read(file_size - max_size - kBlockSize, max_size);
  for (uint64_t size = kBlockSize; size <= max_size; size += kBlockSize) {
    const uint64_t footer_offset = max_size - size + kBlockSize - sizeof(Footer);
    if (blocks && LoadFixed<Footer>(blocks->data() + footer_offset).magic != kMagic) continue;
    Result<SectionDirectory> other =
        co_await ReadTrailer(*file, file_size - size, expected_checksum);
    if (other) co_return other;
  }
  co_return last;
}

std::string SectionDirectory::Encode() const {
  std::string encoded;
  encoded.reserve(kTypicalEntryBytes * (chunk_checksums.size() + inner_indexes.size() + 1));
  if (salt != 0) {
    AppendVarint(encoded, kSaltMarker);
    AppendFixed(encoded, salt);
  }
  AppendVarint(encoded, sections.size());
  auto checksum = chunk_checksums.begin();
  for (const Section& section : sections) {
    AppendFixed(encoded, section.slot);
    AppendVarint(encoded, section.size);
    AppendVarint(encoded, section.tag);
    for (uint64_t count = CountChunks(section.size); count > 0; --count) {
      AppendFixed(encoded, *checksum++);
    }
  }
  if (salt != 0) AppendVarint(encoded, inner_indexes.size());
  for (const InnerIndex& index : inner_indexes) {
    AppendFixed(encoded, index.slot);
    AppendVarint(encoded, index.offset);
    AppendVarint(encoded, index.size);
  }
  return encoded;
}

uint64_t SectionDirectory::ComputeTrailerOffset() const {
  return GetIndexCopyOffset() + CountRedundantBytes(*this, salt != 0 ? Encode().size() : 0);
}

uint64_t SectionDirectory::ComputeIndexCopySize() const {
  if (!has_index_copy) return 0;
  uint64_t size = CountIndexBytes(sections);
  for (const InnerIndex& index : inner_indexes) size += index.size;
  return salt != 0 ? size + kIndexCopyChecksumBytes : size;
}

uint64_t SectionDirectory::FindFileOffset(const InnerIndex& index) const {
  return std::ranges::lower_bound(sections, index.slot, {}, &Section::slot)->offset + index.offset;
}

SectionDirectory SectionDirectory::DropSlots(const SlotSet& slots) const {
  SectionDirectory remaining{.salt = salt, .inner_indexes = inner_indexes};
  std::erase_if(remaining.inner_indexes,
                [&](const InnerIndex& index) { return slots.Contains(index.slot); });
  auto section = sections.begin();
  auto checksum = chunk_checksums.begin();
  const auto skip_sections_below = [&](size_t slot) {
    for (; section != sections.end() && section->slot.value < slot; ++section) {
      checksum += static_cast<ptrdiff_t>(CountChunks(section->size));
    }
  };
  const SlotSet kept_slots = SlotSet::All() - slots;
  for (const SlotRange& range : kept_slots.ranges()) {
    skip_sections_below(range.first.value);
    const auto [first_section, first_checksum] = std::pair(section, checksum);
    skip_sections_below(range.last.value + 1);
    remaining.sections.insert(remaining.sections.end(), first_section, section);
    remaining.chunk_checksums.insert(remaining.chunk_checksums.end(), first_checksum, checksum);
  }
  return remaining;
}

std::optional<DirectoryLocation> LocateDirectory(std::string_view tail) {
  if (tail.size() < sizeof(Footer)) return std::nullopt;
  const auto footer = LoadFixed<Footer>(tail.data() + tail.size() - sizeof(Footer));
  const uint64_t trailer_size = GetTrailerSize(footer.directory_size);
  if (footer.magic != kMagic || trailer_size > tail.size()) return std::nullopt;
  return DirectoryLocation{tail.size() - trailer_size, footer.directory_size};
}

Buffer BuildSectionFileTrailer(const SectionDirectory& directory,
                               std::string_view encoded_directory) {
  std::string trailer(encoded_directory);
  trailer.resize(GetTrailerSize(encoded_directory.size()) - sizeof(Footer));
  AppendFixed(trailer, MakeFooter(directory, encoded_directory));
  return Buffer::CopyPadded(trailer);
}

std::string BuildSaltedIndexCopy(const SectionDirectory& directory,
                                 std::string_view encoded_directory, std::string last_indexes,
                                 std::string_view inner_indexes) {
  std::string copy = std::move(last_indexes.append(inner_indexes));
  const Footer footer = MakeFooter(directory, encoded_directory);
  AppendFixed(copy, ComputeChecksum(copy, footer.directory_checksum));
  copy.resize(CountRedundantBytes(directory, footer.directory_size) - footer.directory_size -
              sizeof(Footer));
  copy.append(encoded_directory);
  AppendFixed(copy, footer);
  return copy;
}

uint64_t ComputeMaxTrailerSize(uint64_t file_size) {
  return (kSlotCount + CountChunks(file_size)) * kMaxEntryBytes + 2 * kBlockSize;
}

}  // namespace pinkv
