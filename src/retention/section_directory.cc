#include "retention/section_directory.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/encoding.h"
#include "retention/section_indexes.h"

namespace pinkv {
namespace {

constexpr uint64_t kMagic = 0x4345'5356'4b4e'4950;  // "PINKVSEC"
constexpr uint32_t kPlainVersion = 1;
constexpr uint32_t kIndexCopyVersion = 2;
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

SectionDirectory ParseDirectory(ByteReader& reader) {
  SectionDirectory directory;
  const uint64_t section_count = reader.ReadVarint();
  directory.sections.reserve(std::min<uint64_t>(section_count, kSlotCount));
  for (uint64_t index = 0; index < section_count && reader.ok(); ++index) {
    const Section section{.slot = reader.ReadFixed<SlotId>(),
                          .offset = directory.GetDataEnd(),
                          .size = reader.ReadVarint(),
                          .tag = reader.ReadVarint()};
    if (section.slot.value >= kSlotCount || section.size > kMaxDataBytes - section.offset ||
        (index > 0 && section.slot <= directory.sections.back().slot)) {
      reader.MarkInvalid();
    }
    directory.sections.push_back(section);
    for (uint64_t count = CountChunks(section.size); count > 0 && reader.ok(); --count) {
      directory.chunk_checksums.push_back(reader.ReadFixed<uint64_t>());
    }
  }
  return directory;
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
  const auto make_corruption = [&](std::string_view cause) {
    return MakeError(ErrorCode::kCorruption, "section file {} is damaged: {}", file->path(), cause);
  };
  const uint64_t file_size = file->file().size();
  if (file_size == 0 || file_size % kBlockSize != 0) {
    co_return make_corruption(fmt::format("invalid file size {}", file_size));
  }
  CO_ASSIGN_OR_RETURN(Buffer trailer,
                      co_await file->file().Read(file_size - kBlockSize, kBlockSize));
  const auto footer = LoadFixed<Footer>(trailer.data() + kBlockSize - sizeof(Footer));
  const uint64_t trailer_size = GetTrailerSize(footer.directory_size);
  if (footer.magic != kMagic || trailer_size > file_size) {
    co_return make_corruption("invalid footer");
  }
  if (footer.directory_checksum != expected_checksum) {
    co_return make_corruption(fmt::format("checksum is {:016x}, expected {:016x}",
                                          footer.directory_checksum, expected_checksum));
  }
  // The table that names a file rejects newer formats, so another version here is damage.
  const bool has_index_copy = footer.format_version == kIndexCopyVersion;
  if (!has_index_copy && footer.format_version != kPlainVersion) {
    co_return make_corruption(fmt::format("format version is {}, expected {} or {}",
                                          footer.format_version, kPlainVersion, kIndexCopyVersion));
  }
  if (trailer_size > kBlockSize) {
    CO_ASSIGN_OR_RETURN(trailer,
                        co_await file->file().Read(file_size - trailer_size, trailer_size));
  }
  const std::string_view encoded = trailer.view().substr(0, footer.directory_size);
  if (ComputeChecksum(encoded) != expected_checksum) {
    co_return make_corruption("wrong directory checksum");
  }
  Result<SectionDirectory> directory = Decode(encoded);
  if (!directory) co_return make_corruption(directory.error().message);
  directory->has_index_copy = has_index_copy;
  if (directory->ComputeTrailerOffset() + trailer_size != file_size) {
    co_return make_corruption(fmt::format("file size {} contradicts the directory", file_size));
  }
  co_return directory;
}

std::string SectionDirectory::Encode() const {
  std::string encoded;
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
  return encoded;
}

uint64_t SectionDirectory::ComputeTrailerOffset() const {
  return GetIndexCopyOffset() +
         (has_index_copy ? AlignUp(CountIndexBytes(sections), kBlockSize) : 0);
}

SectionDirectory SectionDirectory::DropSlots(const SlotSet& slots) const {
  SectionDirectory remaining;
  const uint64_t* checksums = chunk_checksums.data();
  for (const Section& section : sections) {
    const uint64_t* checksums_end = checksums + CountChunks(section.size);
    if (!slots.Contains(section.slot)) {
      remaining.sections.push_back(section);
      remaining.chunk_checksums.insert(remaining.chunk_checksums.end(), checksums, checksums_end);
    }
    checksums = checksums_end;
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

Buffer BuildSectionFileTrailer(std::string_view encoded_directory, bool has_index_copy) {
  std::string trailer(encoded_directory);
  trailer.resize(GetTrailerSize(encoded_directory.size()) - sizeof(Footer));
  AppendFixed(trailer,
              Footer{.directory_checksum = ComputeChecksum(encoded_directory),
                     .directory_size = static_cast<uint32_t>(encoded_directory.size()),
                     .format_version = has_index_copy ? kIndexCopyVersion : kPlainVersion});
  return Buffer::CopyPadded(trailer);
}

}  // namespace pinkv
