#include "storage/files/chunk_restoration.h"

#include <algorithm>
#include <cstdint>
#include <string>

#include "base/checksum.h"

namespace pinkv {
namespace {

// The search for a wrong byte takes time quadratic in the size of the part.
constexpr uint64_t kMaxSmallPartBytes = 8 * kKiB;
constexpr size_t kCorrectedBytesPerStep = 32;

Task<bool> CorrectByte(Executor& executor, std::span<char> bytes, bool is_single_bit,
                       std::function<bool()> is_intact) {
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (!is_single_bit || index % kCorrectedBytesPerStep == 0) co_await executor.Yield();
    const char stored = bytes[index];
    for (int mask = 1; mask <= UINT8_MAX; mask += is_single_bit ? mask : 1) {
      bytes[index] = static_cast<char>(stored ^ mask);
      if (is_intact()) co_return true;
    }
    bytes[index] = stored;
  }
  co_return false;
}

}  // namespace

Task<bool> CorrectFlippedBit(Executor& executor, std::span<char> bytes,
                             std::function<bool()> is_intact) {
  return CorrectByte(executor, bytes, /*is_single_bit=*/true, std::move(is_intact));
}

Task<bool> CorrectWrongByte(Executor& executor, std::span<char> bytes,
                            std::function<bool()> is_intact) {
  return CorrectByte(executor, bytes, /*is_single_bit=*/false, std::move(is_intact));
}

Task<bool> CanRestoreChunk(Executor& executor, const SectionFile& file, FileRange chunk,
                           std::span<const ChunkPart> parts) {
  FileRange range = chunk;
  for (const ChunkPart& part : parts) {
    if (part.range.size() > kMaxSmallPartBytes) continue;
    range = {std::min(range.begin, part.range.begin), std::max(range.end, part.range.end)};
  }
  // The search tries up to 2^19 changes, too many for the 32 bits that are in memory.
  const Result<SectionDirectory> directory = co_await file.ReadDirectory();
  const Result<Buffer> stored = co_await file.data_file()->file().Read(range.begin, range.size());
  if (!directory || !stored || stored->size() < range.size()) co_return false;
  const SectionIterator section = file.sections().FindSectionAt(chunk.begin);
  const uint64_t checksum =
      directory
          ->chunk_checksums[section.chunk_index() + (chunk.begin - section->offset) / kChunkBytes];
  std::string image(stored->view());
  const auto slice = [&](FileRange inner) {
    return std::span(image).subspan(inner.begin - range.begin, inner.size());
  };
  const auto is_chunk_intact = [&] {
    return ComputeChecksum({slice(chunk).data(), chunk.size()}) == checksum;
  };
  for (const ChunkPart& part : parts) {
    if (part.range.size() > kMaxSmallPartBytes) continue;
    const std::span<char> bytes = slice(part.range);
    const auto is_intact = [&] { return part.is_intact({bytes.data(), bytes.size()}); };
    if (is_intact() || co_await CorrectWrongByte(executor, bytes, is_intact)) continue;
    // The damage of a part that crosses a boundary may be in the other chunk.
    if (part.range.begin >= chunk.begin && part.range.end <= chunk.end) co_return false;
  }
  if (is_chunk_intact()) co_return true;
  for (const ChunkPart& part : parts) {
    const FileRange overlap{std::max(part.range.begin, chunk.begin),
                            std::min(part.range.end, chunk.end)};
    if (part.range.size() > kMaxSmallPartBytes &&
        co_await CorrectFlippedBit(executor, slice(overlap), is_chunk_intact)) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace pinkv
