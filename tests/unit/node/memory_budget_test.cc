#include "node/memory_budget.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace pinkv {
namespace {

TEST(MemoryBudgetTest, BudgetsLeaveAReserveUntilTheIndexesAreFull) {
  for (const uint64_t limit : {32 * kMiB, 256 * kMiB, 64 * kGiB}) {
    for (const size_t copy_count : {1, 4, 180}) {
      for (uint64_t index_bytes = 0; index_bytes <= 2 * limit; index_bytes += limit / 16) {
        const MemoryShare share = ComputeMemoryShare(limit, index_bytes, copy_count);
        const uint64_t total_budget = index_bytes + copy_count * share.share_bytes;
        EXPECT_GT(share.share_bytes, 0);
        EXPECT_GE(share.is_exhausted ? index_bytes : total_budget, limit * 2 / 5);
        if (!share.is_exhausted) EXPECT_LE(total_budget, limit * 85 / 100);
      }
    }
  }
}

TEST(MemoryBudgetTest, CachesAbsorbUncountedMemoryAndRecoverAfterwards) {
  constexpr uint64_t kIndexBytes = 100 * kMiB;
  uint64_t correction_bytes = 0;
  for (const uint64_t uncounted_bytes : {500 * kMiB, 10 * kMiB}) {
    uint64_t resident_bytes = 0;
    for (int round = 0; round < 300; ++round) {
      const MemoryShare share = ComputeMemoryShare(kGiB, kIndexBytes, 1, correction_bytes);
      ASSERT_FALSE(share.is_exhausted);
      resident_bytes = kIndexBytes + share.share_bytes + uncounted_bytes;
      correction_bytes = AdjustMemoryCorrection(correction_bytes, kGiB, resident_bytes);
    }
    EXPECT_GT(resident_bytes, kGiB * 80 / 100);
    EXPECT_LT(resident_bytes, kGiB * 86 / 100);
  }
}

}  // namespace
}  // namespace pinkv
