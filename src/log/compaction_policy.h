// Decides which value segments to rewrite. See journal/value-compaction.md.
#pragma once

#include <span>
#include <vector>

#include "log/segment_set.h"

namespace pinkv {

// Returns the increasing indexes of the next compaction's inputs, or none. `segments` is ordered
// oldest first. Without new writes, repeated compaction reaches a state in which none is selected.
std::vector<size_t> SelectCompactionInputs(std::span<const SegmentUsage> segments,
                                           uint64_t target_segment_bytes);

}  // namespace pinkv
