// Decides which runs to merge, and where imported runs go. See journal/range-merge-policy.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace pinkv::range {

// A cold rank query reads one block for the score and one per run.
inline constexpr size_t kTargetRunCount = 4;

// Lists of runs go from oldest to newest.
struct RunSummary {
  uint64_t live_bytes = 0;
  uint64_t dead_bytes = 0;  // Dropped sections and deleted collections.
  uint64_t merge_id = 0;    // Nonzero while the run is an input of that merge.
  uint64_t memory_bytes = 0;
  int64_t member_count = 0;
};

// The runs [first_index, end_index).
struct MergePlan {
  size_t first_index = 0;
  size_t end_index = 0;

  bool operator==(const MergePlan&) const = default;
};

// `needs_full_merge` asks for a merge of all runs, which removes every cancelled entry.
std::optional<MergePlan> PlanMerge(std::span<const RunSummary> runs, bool needs_full_merge);

struct ImportPlacement {
  size_t index = 0;
  bool joins_run = false;  // Otherwise the imported run is inserted before `index`.

  bool operator==(const ImportPlacement&) const = default;
};

// Positions the oldest of `remaining_count` imported runs, which has `size_bytes`, among `runs`.
ImportPlacement PlaceImportedRun(std::span<const RunSummary> runs, uint64_t size_bytes,
                                 size_t remaining_count);

}  // namespace pinkv::range
