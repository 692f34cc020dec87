#include "node/supervision/memory_budget.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/units.h"

namespace pinkv {
namespace {

using testing::ElementsAre;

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

// A node whose caches are always full.
class CachePoolTest : public testing::Test {
 protected:
  static constexpr Duration kInterval = 100ms;

  // Returns the resident size after `duration`.
  uint64_t RunFor(Duration duration, uint64_t uncounted_bytes) {
    const auto compute_resident_bytes = [&] {
      return usage.index_bytes + usage.buffer_bytes - usage.idle_buffer_bytes + usage.cache_bytes +
             uncounted_bytes;
    };
    for (; duration > 0s; duration -= kInterval) {
      pool.Update(kInterval, usage, /*client_bytes=*/0, compute_resident_bytes());
      usage.cache_bytes = pool.size_bytes();
    }
    return compute_resident_bytes();
  }

  CachePool pool{kGiB};
  MemoryUsage usage{
      .index_bytes = 100 * kMiB, .buffer_bytes = 60 * kMiB, .idle_buffer_bytes = 40 * kMiB};
  const uint64_t idle_target_bytes = ComputeResidentTarget(kGiB) - usage.idle_buffer_bytes;
};

TEST_F(CachePoolTest, CachesAbsorbUncountedMemoryAtOnceAndRecoverSlowly) {
  EXPECT_EQ(RunFor(1s, 50 * kMiB), idle_target_bytes);
  EXPECT_EQ(RunFor(kInterval, 500 * kMiB), idle_target_bytes);
  EXPECT_EQ(pool.deficit_bytes(), 0U);
  EXPECT_LT(RunFor(1s, 50 * kMiB), idle_target_bytes - 400 * kMiB);
  EXPECT_NEAR(RunFor(5min, 50 * kMiB), idle_target_bytes, kMiB);
}

TEST_F(CachePoolTest, ClientsThatFitInFreeHeapMemoryEvictNothing) {
  const uint64_t resident_bytes = RunFor(1s, 100 * kMiB);
  pool.Update(kInterval, usage, /*client_bytes=*/30 * kMiB, resident_bytes);
  EXPECT_EQ(pool.size_bytes(), usage.cache_bytes);
}

TEST_F(CachePoolTest, CheckpointsEvictNothingAndStayWithinTheTarget) {
  RunFor(1s, 50 * kMiB);
  const uint64_t cache_bytes = usage.cache_bytes;
  usage.idle_buffer_bytes = 0;
  EXPECT_EQ(RunFor(1s, 50 * kMiB), ComputeResidentTarget(kGiB));
  EXPECT_EQ(usage.cache_bytes, cache_bytes);
  EXPECT_LT(ComputeResidentTarget(kGiB), kGiB - 32 * kMiB);
}

TEST_F(CachePoolTest, LoadedIndexIsNotCountedTwice) {
  RunFor(1s, 250 * kMiB);
  usage.index_bytes += 200 * kMiB;
  EXPECT_EQ(RunFor(kInterval, 50 * kMiB), idle_target_bytes);
}

TEST_F(CachePoolTest, BuffersShrinkOnceTheCachesAreAtTheirMinimum) {
  RunFor(1s, 900 * kMiB);
  EXPECT_EQ(pool.size_bytes(), kGiB / 64);
  EXPECT_GT(pool.deficit_bytes(), 80 * kMiB);
}

// The capacities in MiB, once every cache has filled its own up to its element of `max_bytes`.
std::vector<uint64_t> FillCaches(std::vector<CacheDemand> demands,
                                 const std::vector<uint64_t>& max_bytes = {}) {
  constexpr uint64_t kPoolBytes = 440 * kMiB + kKiB;
  std::vector<uint64_t> capacities;
  for (int round = 0; round < 20; ++round) {
    capacities = DivideCachePool(kPoolBytes, demands);
    EXPECT_LE(std::reduce(capacities.begin(), capacities.end()), kPoolBytes);
    for (size_t index = 0; index < demands.size(); ++index) {
      demands[index].used_bytes =
          std::min(capacities[index], index < max_bytes.size() ? max_bytes[index] : kPoolBytes);
    }
  }
  for (uint64_t& capacity : capacities) capacity /= kMiB;
  return capacities;
}

constexpr CacheDemand kBusyPrimary{.is_primary = true, .requests_per_second = 10'000};

TEST(CacheShareTest, PrimariesGetMostAndIdleReplicasStayWarm) {
  EXPECT_THAT(FillCaches({{}, kBusyPrimary, {}, {}}), ElementsAre(40, 320, 40, 40));
  EXPECT_THAT(FillCaches({kBusyPrimary, kBusyPrimary, {}, {}}), ElementsAre(195, 195, 24, 24));
  EXPECT_THAT(FillCaches({{}, {}, {}, {}}), ElementsAre(110, 110, 110, 110));
}

TEST(CacheShareTest, SharesFollowNewRolesAndReplicaReads) {
  EXPECT_THAT(FillCaches({kBusyPrimary, {.is_primary = true}}), ElementsAre(351, 88));
  EXPECT_THAT(FillCaches({kBusyPrimary, {.requests_per_second = 10'000}}), ElementsAre(220, 220));
}

TEST(CacheShareTest, CopyWithLittleDataLendsItsShare) {
  EXPECT_THAT(FillCaches({kBusyPrimary, kBusyPrimary}, {7 * kMiB}), ElementsAre(38, 402));
}

TEST(MaxCopyCountTest, FollowsTheMeanIndexSizeAndRisesOnlyWithAMargin) {
  const uint64_t max_bytes = ComputeMemoryShare(kGiB, 0, 1).index_headroom_bytes;
  const auto compute_count = [&](double fitting_count, uint32_t previous_count) {
    const auto bytes = static_cast<uint64_t>(static_cast<double>(max_bytes) / fitting_count);
    return ComputeMaxCopyCount(kGiB, std::vector<uint64_t>(4, bytes), previous_count);
  };
  EXPECT_EQ(ComputeMaxCopyCount(kGiB, {}, 0), 0);
  EXPECT_EQ(compute_count(8.1, 0), 0);
  EXPECT_EQ(compute_count(5.9, 0), 5);
  EXPECT_EQ(compute_count(6.1, 5), 5);
  EXPECT_EQ(compute_count(6.4, 5), 6);
  EXPECT_EQ(compute_count(5.9, 6), 5);
  EXPECT_EQ(compute_count(0.5, 5), 1);
}

}  // namespace
}  // namespace pinkv
