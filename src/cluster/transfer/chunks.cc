#include "cluster/transfer/chunks.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "runtime/pacing/measured_read.h"

namespace pinkv::transfer {

static_assert(kChunkBytes <= kBackgroundStepBytes);

std::vector<Chunk> ListChunks(const SectionDirectory& directory) {
  std::vector<Chunk> chunks;
  chunks.reserve(directory.chunk_checksums.size());
  for (const Section& section : directory.sections) {
    for (uint64_t offset = 0; offset < section.size; offset += kChunkBytes) {
      chunks.push_back({.offset = section.offset + offset,
                        .size = std::min(kChunkBytes, section.size - offset),
                        .checksum = directory.chunk_checksums[chunks.size()]});
    }
  }
  return chunks;
}

Task<Result<SectionDirectory>> ReadLiveDirectory(FileSetEntry entry) {
  CO_ASSIGN_OR_RETURN(SectionDirectory directory, co_await entry.file->ReadDirectory());
  if (entry.dropped_slots.empty()) co_return directory;
  co_return directory.DropSlots(entry.dropped_slots);
}

std::span<const Chunk> TakeContiguousChunks(std::span<const Chunk>& chunks, uint64_t max_bytes) {
  size_t chunk_count = 0;
  uint64_t byte_count = 0;
  for (const Chunk& chunk : chunks) {
    if (chunk.offset != chunks.front().offset + byte_count) break;
    byte_count += chunk.size;
    if (byte_count > max_bytes) break;
    ++chunk_count;
  }
  return std::exchange(chunks, chunks.subspan(chunk_count)).first(chunk_count);
}

std::span<const Chunk> VerifyChunks(std::span<const Chunk> chunks, std::string_view bytes) {
  size_t chunk_count = 0;
  for (const Chunk& chunk : chunks) {
    if (chunk.size > bytes.size()) break;
    if (ComputeChecksum(bytes.substr(0, chunk.size)) != chunk.checksum) break;
    bytes.remove_prefix(chunk.size);
    ++chunk_count;
  }
  return chunks.first(chunk_count);
}

Task<Result<Buffer>> ReadChunks(FileRegistry& files, const DataFile& file,
                                std::span<const Chunk> chunks) {
  return MeasureRead(files.scheduler(), files.runtime(),
                     file.file().Read(chunks.front().offset, CountBytes(chunks)));
}

Task<Result<Buffer>> ReadVerifiedChunks(FileRegistry& files, const DataFile& file,
                                        std::span<const Chunk> chunks) {
  CO_ASSIGN_OR_RETURN(Buffer bytes, co_await ReadChunks(files, file, chunks));
  const size_t valid_count = VerifyChunks(chunks, bytes.view()).size();
  if (valid_count == chunks.size()) co_return bytes;
  co_return MakeError(ErrorCode::kCorruption, "{}: wrong checksum of the chunk at offset {}",
                      file.path(), chunks[valid_count].offset);
}

}  // namespace pinkv::transfer
