// Decides which value segments to rewrite. See journal/value-compaction.md.
#pragma once

#include <span>
#include <vector>

#include "storage/keys/segment_set.h"

namespace pinkv {

struct CompactionCandidate : SegmentUsage {
  bool is_leased = false;  // Rewriting it frees no disk space until the lease ends.
  uint64_t section_count = 0;
  size_t dropped_range_count = 0;
  bool is_salted = true;
};

struct CompactionPlan {
  std::vector<size_t> input_indexes;  // Increasing. Empty if nothing needs compaction.
  size_t worker_count = 1;
  bool lacks_space = false;  // CompactionLimits::max_written_bytes has excluded a candidate.
  bool is_lagging = false;   // The garbage is well above its target.
};

struct CompactionLimits {
  uint64_t target_segment_bytes = 0;
  uint64_t small_segment_bytes = 0;
  uint64_t max_section_count = UINT64_MAX;  // Above this total, small sections are merged.
  // Whether far too many small segments justify merging leased ones.
  bool may_merge_leased = false;
  // Then all or none of the inputs are salted. See Compaction::omits_salt_.
  bool must_minimize_garbage = false;
  uint64_t max_written_bytes = UINT64_MAX;  // The disk space for the outputs.
};

// `segments` is ordered oldest first. Without new writes, repeated compaction reaches a state in
// which no input is selected.
CompactionPlan PlanCompaction(std::span<const CompactionCandidate> segments,
                              const CompactionLimits& limits);

// For each segment, the garbage that compaction would remove if no segment were leased.
std::vector<uint64_t> ComputeDeferredBytes(std::span<const CompactionCandidate> segments,
                                           const CompactionLimits& limits);

}  // namespace pinkv
