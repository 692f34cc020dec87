// Finds a single flipped bit by trying each one against a 64-bit checksum.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "storage/files/section_file.h"
#include "storage/range/block.h"

namespace pinkv::range {

// The search for a flipped bit in a block takes time quadratic in its size.
inline constexpr size_t kMaxCorrectedBlockBytes = 2 * kTargetBlockBytes;

// Returns true, with one bit of `bytes` inverted, if that satisfies `is_intact`.
Task<bool> CorrectFlippedBit(Executor& executor, std::span<char> bytes,
                             std::function<bool()> is_intact);
// The same for any value of one byte, which takes 32 times as long.
Task<bool> CorrectWrongByte(Executor& executor, std::span<char> bytes,
                            std::function<bool()> is_intact);

// The bytes [begin, end) of `section`. Fails with kCorruption unless each chunk that they overlap
// is intact, or has one flipped bit within them.
Task<Result<std::string>> ReadCorrectedBytes(Executor& executor, SectionFileRef file,
                                             Section section, uint64_t begin, uint64_t end);

}  // namespace pinkv::range
