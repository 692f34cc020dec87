// Decides which value segments to rewrite. See journal/value-compaction.md.
#pragma once

#include <span>
#include <vector>

#include "log/segment_set.h"

namespace pinkv {

struct CompactionCandidate : SegmentUsage {
  bool is_leased = false;  // Rewriting it frees no disk space until the lease ends.
};

struct CompactionPlan {
  std::vector<size_t> input_indexes;  // Increasing. Empty if nothing needs compaction.
  size_t worker_count = 1;
};

// `segments` is ordered oldest first. Without new writes, repeated compaction reaches a state in
// which no input is selected.
CompactionPlan PlanCompaction(std::span<const CompactionCandidate> segments,
                              uint64_t target_segment_bytes);

}  // namespace pinkv
