// The checksummed chunks of a section file, which are the unit of verification and resumption.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "retention/section_directory.h"

namespace pinkv::transfer {

// The largest read, frame and write of a transfer, which only a fast one uses.
inline constexpr uint64_t kMaxFrameBytes = kMiB;

struct Chunk {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

std::vector<Chunk> ListChunks(const SectionDirectory& directory);

// The longest prefix of `chunks` that is contiguous in the file and fits in `max_bytes`,
// which must be at least kChunkBytes.
std::span<const Chunk> SelectContiguousChunks(std::span<const Chunk> chunks, uint64_t max_bytes);

// The longest prefix of `chunks` whose checksums match the start of `bytes`.
std::span<const Chunk> VerifyChunks(std::span<const Chunk> chunks, std::string_view bytes);

// Reads contiguous `chunks`. Fails with kCorruption if one has a wrong checksum.
Task<Result<Buffer>> ReadVerifiedChunks(const DataFile& file, std::span<const Chunk> chunks);

// Requires contiguous chunks.
inline uint64_t CountBytes(std::span<const Chunk> chunks) {
  return chunks.empty() ? 0 : chunks.back().offset + chunks.back().size - chunks.front().offset;
}

}  // namespace pinkv::transfer
