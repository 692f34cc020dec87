// Corrects small damage by trying each change against a checksum.
//
// A lost write leaves records and blocks of an older file, whose own checksums are valid in an
// unsalted one. Only the checksum of their chunk shows that they are current, so other damage in
// that chunk has to be undone first.
#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "storage/files/section_file.h"

namespace pinkv {

// Returns true, with one bit of `bytes` inverted, if that satisfies `is_intact`.
Task<bool> CorrectFlippedBit(Executor& executor, std::span<char> bytes,
                             std::function<bool()> is_intact);
// The same for any value of one byte, which takes 32 times as long.
Task<bool> CorrectWrongByte(Executor& executor, std::span<char> bytes,
                            std::function<bool()> is_intact);

// A record, a block or an index that overlaps a chunk, and the test of its own checksum.
struct ChunkPart {
  FileRange range;
  std::function<bool(std::string_view)> is_intact;
};

// Whether `chunk` of `file` has its checksum once one wrong byte is corrected in each of the
// `parts` of up to 8 KiB, and one flipped bit in the larger ones together. That proves that the
// parts which pass their own checksums are current. False after a read error. Writes nothing.
Task<bool> CanRestoreChunk(Executor& executor, const SectionFile& file, FileRange chunk,
                           std::span<const ChunkPart> parts);

}  // namespace pinkv
