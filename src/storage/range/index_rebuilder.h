// Rebuilds a damaged group index of an unsalted file, which has no second instance of it.
#pragma once

#include "storage/range/block_group.h"

namespace pinkv::range {

// The original bytes [begin, end) of `section`, computed from the blocks before them. Returns an
// empty string unless they restore the checksums of their chunks. That requires the group's blocks
// and the index's collection ids to be intact.
Task<std::string> RebuildGroupIndex(Executor& executor, SectionFileRef file, Section section,
                                    uint64_t begin, uint64_t end);

}  // namespace pinkv::range
