// The checksummed chunks of a section file, which are the unit of verification and resumption.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "storage/retention/checkpoint.h"

namespace pinkv::transfer {

// The largest read, frame and write of a transfer, which only a fast one uses. With the rest of a
// block on either side it fits in 1 MiB, the largest pooled buffer.
inline constexpr uint64_t kMaxFrameBytes = kMiB - 2 * kBlockSize;

struct Chunk {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

std::vector<Chunk> ListChunks(const SectionDirectory& directory);

// The sections of `entry` that are not dropped, at their offsets in the file.
Task<Result<SectionDirectory>> ReadLiveDirectory(FileSetEntry entry);

// Removes and returns the longest prefix of `chunks` that is contiguous in the file and fits in
// `max_bytes`, which must be at least kChunkBytes.
std::span<const Chunk> TakeContiguousChunks(std::span<const Chunk>& chunks, uint64_t max_bytes);

// The longest prefix of `chunks` whose checksums match the start of `bytes`.
std::span<const Chunk> VerifyChunks(std::span<const Chunk> chunks, std::string_view bytes);

// Reads contiguous `chunks` of one of `files`, and reports the latency to their scheduler.
Task<Result<Buffer>> ReadChunks(FileRegistry& files, const DataFile& file,
                                std::span<const Chunk> chunks);
// The same, but fails with kCorruption if one has a wrong checksum.
Task<Result<Buffer>> ReadVerifiedChunks(FileRegistry& files, const DataFile& file,
                                        std::span<const Chunk> chunks);

// Requires contiguous chunks.
inline uint64_t CountBytes(std::span<const Chunk> chunks) {
  return chunks.empty() ? 0 : chunks.back().offset + chunks.back().size - chunks.front().offset;
}

}  // namespace pinkv::transfer
