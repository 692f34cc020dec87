#include "storage/range/bit_correction.h"

#include <algorithm>

#include "base/checksum.h"

namespace pinkv::range {

Task<Result<std::string>> ReadCorrectedBytes(Executor& executor, SectionFileRef file,
                                             Section section, uint64_t begin, uint64_t end) {
  CO_ASSIGN_OR_RETURN(const SectionDirectory directory,
                      co_await SectionDirectory::Read(file->data_file(), file->checksum()));
  const SectionDirectory selected = directory.DropSlots(~SlotSet(section.slot));
  std::string bytes;
  for (uint64_t offset = AlignDown(begin, kChunkBytes); offset < end; offset += kChunkBytes) {
    const uint64_t size = std::min(kChunkBytes, section.size - offset);
    CO_ASSIGN_OR_RETURN(const Buffer chunk,
                        co_await file->data_file()->file().Read(section.offset + offset, size));
    const std::span<char> overlap(chunk.data() + (std::max(begin, offset) - offset),
                                  chunk.data() + std::min(end - offset, size));
    const auto is_intact = [&] {
      return ComputeChecksum(chunk.view()) == selected.chunk_checksums[offset / kChunkBytes];
    };
    if (!is_intact() && !co_await CorrectFlippedBit(executor, overlap, is_intact)) {
      co_return MakeError(ErrorCode::kCorruption, "no single bit corrects the chunk at offset {}",
                          section.offset + offset);
    }
    bytes.append(overlap.begin(), overlap.end());
  }
  co_return bytes;
}

}  // namespace pinkv::range
