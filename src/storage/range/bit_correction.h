// Finds a single flipped bit by trying each one against a 64-bit checksum.
#pragma once

#include <string>

#include "storage/files/chunk_restoration.h"
#include "storage/range/block.h"

namespace pinkv::range {

// The search for a flipped bit in a block takes time quadratic in its size.
inline constexpr size_t kMaxCorrectedBlockBytes = 2 * kTargetBlockBytes;

// The bytes [begin, end) of `section`. Fails with kCorruption unless each chunk that they overlap
// is intact, or has one flipped bit within them.
Task<Result<std::string>> ReadCorrectedBytes(Executor& executor, SectionFileRef file,
                                             Section section, uint64_t begin, uint64_t end);

}  // namespace pinkv::range
