#include "tools/salvage/directory_recovery.h"

#include "base/checksum.h"
#include "storage/files/chunk_restoration.h"
#include "tools/salvage/source_copy.h"

namespace pinkv::salvage {
namespace {

// The directory starts at a block boundary, and its encoding tells its size.
std::optional<DirectoryLocation> FindIntactDirectory(std::string_view tail, uint64_t checksum) {
  for (size_t offset = AlignDown(tail.size(), kBlockSize) + kBlockSize; offset > 0;) {
    offset -= kBlockSize;
    const std::optional<size_t> size = SectionDirectory::MeasureEncoding(tail.substr(offset));
    if (size && ComputeChecksum(tail.substr(offset, *size)) == checksum) {
      return DirectoryLocation{offset, *size};
    }
  }
  return std::nullopt;
}

}  // namespace

Task<std::optional<SectionDirectory>> RecoverDirectory(Executor& executor, const DataFile& file,
                                                       uint64_t checksum, SalvageReport& report) {
  const uint64_t file_size = file.file().size();
  const uint64_t max_trailer_bytes = ComputeMaxTrailerSize(file_size);
  const uint64_t tail_offset =
      AlignDown(file_size - std::min(file_size, max_trailer_bytes), kBlockSize);
  std::string tail =
      co_await ReadAvailableBytes(file, tail_offset, file_size - tail_offset, report);
  std::optional<DirectoryLocation> location = FindIntactDirectory(tail, checksum);
  const auto get_encoding = [&] {
    return std::string_view(tail).substr(location->offset, location->size);
  };
  if (!location) {
    location = LocateDirectory(tail);
    if (!location || !co_await CorrectFlippedBit(
                         executor, std::span(tail).subspan(location->offset, location->size),
                         [&] { return ComputeChecksum(get_encoding()) == checksum; })) {
      co_return std::nullopt;
    }
  }
  Result<SectionDirectory> directory = SectionDirectory::Decode(get_encoding());
  if (!directory) co_return std::nullopt;
  directory->has_index_copy = directory->GetIndexCopyOffset() < tail_offset + location->offset;
  if (directory->ComputeTrailerOffset() != tail_offset + location->offset) co_return std::nullopt;
  co_return std::move(*directory);
}

}  // namespace pinkv::salvage
