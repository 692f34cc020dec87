// Decides which runs to merge, and where imported runs go. See journal/range-merge-policy.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "runtime/async/runtime.h"
#include "storage/range/run.h"

namespace pinkv::range {

// A cold rank query reads one block for the score and one per run.
inline constexpr size_t kTargetRunCount = 4;
// Runs that are cached, and small beside the index, cost no read and have their own limit.
inline constexpr size_t kTargetSmallRunCount = 3;
inline constexpr size_t kMaxConcurrentMerges = 4;

// Lists of runs go from oldest to newest.
struct RunSummary {
  uint64_t live_bytes = 0;
  uint64_t dead_bytes = 0;  // Dropped sections and deleted collections.
  uint64_t merge_id = 0;    // Nonzero while the run is an input of that merge.
  uint64_t memory_bytes = 0;
  int64_t member_count = 0;
  bool is_fragmented = false;
};

// The runs [first_index, end_index).
struct MergePlan {
  size_t first_index = 0;
  size_t end_index = 0;

  bool operator==(const MergePlan&) const = default;
};

// `needs_full_merge` asks for a merge of all runs, which removes every cancelled entry.
// The newest runs of at most `cached_run_bytes` are expected to stay in the block cache.
std::optional<MergePlan> PlanMerge(std::span<const RunSummary> runs, bool needs_full_merge,
                                   uint64_t cached_run_bytes, bool must_minimize_garbage = false);
// Whether `dead_bytes` justify rewriting `live_bytes`.
bool IsWorthRewriting(uint64_t live_bytes, uint64_t dead_bytes, bool must_minimize_garbage);
// The bytes that a merge of all `runs` frees, because newer ones remove members of older ones. It
// assumes that the members of a slot have equal sizes.
Task<uint64_t> EstimateCancelledBytes(Executor& executor, std::vector<RunRef> runs);

// Whether `run` has so many small files, from imports for example, that they are rewritten.
bool IsFragmented(const Run& run, uint64_t segment_bytes);
// The input size of one merge step in an index of `index_bytes`.
uint64_t ChooseStepBytes(uint64_t index_bytes, uint64_t segment_bytes);
// The merges that `runs` were in when they were checkpointed. The newer inputs of such a merge all
// start well inside the oldest one.
std::vector<MergePlan> FindInterruptedMerges(std::span<const RunRef> runs, uint64_t step_bytes);

struct ImportPlacement {
  size_t index = 0;
  bool joins_run = false;  // Otherwise the imported run is inserted before `index`.

  bool operator==(const ImportPlacement&) const = default;
};

// Positions the oldest of `remaining_count` imported runs, which has `size_bytes`, among `runs`.
ImportPlacement PlaceImportedRun(std::span<const RunSummary> runs, uint64_t size_bytes,
                                 size_t remaining_count);

}  // namespace pinkv::range
