// Decides which value segments to rewrite. See journal/value-compaction.md.
#pragma once

#include <span>
#include <vector>

#include "keys/segment_set.h"

namespace pinkv {

struct CompactionCandidate : SegmentUsage {
  bool is_leased = false;  // Rewriting it frees no disk space until the lease ends.
  uint64_t section_count = 0;
};

struct CompactionPlan {
  std::vector<size_t> input_indexes;  // Increasing. Empty if nothing needs compaction.
  size_t worker_count = 1;
};

// `segments` is ordered oldest first. Without new writes, repeated compaction reaches a state in
// which no input is selected. Above a total of `max_section_count`, small sections are merged.
CompactionPlan PlanCompaction(std::span<const CompactionCandidate> segments,
                              uint64_t target_segment_bytes, uint64_t max_section_count);

}  // namespace pinkv
