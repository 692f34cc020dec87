#include "storage/range/merge_policy.h"

#include <gtest/gtest.h>

namespace pinkv::range {
namespace {

constexpr uint64_t kFlushBytes = 400 * kKiB;
constexpr uint64_t kFlushCount = 500;

struct MergeHistory {
  uint64_t written_bytes = 0;
  size_t max_run_count = 0;
  size_t max_uncached_count = 0;
};

// Adds small runs to one of 600 MiB, and completes each merge at once.
MergeHistory SimulateFlushes(uint64_t cached_run_bytes) {
  MergeHistory history;
  std::vector<RunSummary> runs = {{.live_bytes = 600 * kMiB}};
  for (uint64_t flush = 0; flush < kFlushCount; ++flush) {
    runs.push_back({.live_bytes = kFlushBytes});
    while (const auto plan = PlanMerge(runs, /*needs_full_merge=*/false, cached_run_bytes)) {
      for (size_t index = plan->end_index - 1; index > plan->first_index; --index) {
        runs[plan->first_index].live_bytes += runs[index].live_bytes;
        runs.erase(runs.begin() + static_cast<ptrdiff_t>(index));
      }
      history.written_bytes += runs[plan->first_index].live_bytes;
    }
    const size_t uncached_count = std::ranges::count_if(
        runs, [&](const RunSummary& run) { return run.live_bytes > cached_run_bytes; });
    history.max_run_count = std::max(history.max_run_count, runs.size());
    history.max_uncached_count = std::max(history.max_uncached_count, uncached_count);
  }
  return history;
}

TEST(MergePolicyTest, CachedRunsSaveMergesAndAddNoUncachedRun) {
  const MergeHistory uncached = SimulateFlushes(0);
  const MergeHistory cached = SimulateFlushes(16 * kMiB);
  RecordProperty("uncached_bytes", std::to_string(uncached.written_bytes));
  RecordProperty("cached_bytes", std::to_string(cached.written_bytes));
  EXPECT_EQ(uncached.max_run_count, kTargetRunCount);
  EXPECT_LE(cached.max_uncached_count, kTargetRunCount);
  EXPECT_LE(cached.max_run_count, kTargetRunCount + kTargetSmallRunCount);
  EXPECT_LT(cached.written_bytes, uncached.written_bytes * 3 / 4);
}

}  // namespace
}  // namespace pinkv::range
