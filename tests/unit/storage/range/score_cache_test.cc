#include "storage/range/score_cache.h"

#include <gtest/gtest.h>

#include <map>

#include "simulation/environment/seeded_random.h"

namespace pinkv::range {
namespace {

constexpr CollectionKey kLeaderboard{SlotId{7}, CollectionId{1}};

class ScoreCacheTest : public testing::Test {
 protected:
  std::optional<double> FindScore(uint64_t member, CollectionKey collection = kLeaderboard) {
    return cache.FindScore(cache.ComputeDigest(collection, std::to_string(member)), true);
  }
  void InsertScore(uint64_t member, double score, CollectionKey collection = kLeaderboard) {
    cache.InsertScore(cache.ComputeDigest(collection, std::to_string(member)), score);
  }
  void ResizeCache(uint64_t limit_bytes) {
    for (cache.SetLimit(limit_bytes); cache.is_resizing();) cache.RunResizeStep();
  }

  KeyHasher hasher{"seed"};
  ScoreCache cache{hasher};
};

TEST_F(ScoreCacheTest, GrowsWithItsContentAndKeepsItAcrossResizes) {
  constexpr uint64_t kMemberCount = 300'000;
  const auto count_hits = [&] {
    uint64_t hit_count = 0;
    for (uint64_t member = 0; member < kMemberCount; ++member) hit_count += FindScore(member) == 1;
    return hit_count;
  };
  ResizeCache(kGiB);
  for (uint64_t member = 0; member < kMemberCount; ++member) {
    InsertScore(member, 1);
    if (cache.NeedsGrowth()) ResizeCache(kGiB);
  }
  EXPECT_EQ(cache.capacity_bytes(), 16 * kMiB);
  EXPECT_GT(count_hits(), kMemberCount * 97 / 100);
  ResizeCache(2 * kMiB);
  EXPECT_LE(cache.capacity_bytes(), 2 * kMiB);
  EXPECT_GT(count_hits(), 2 * kMiB / 24);
  ResizeCache(0);
  EXPECT_TRUE(cache.empty());
}

TEST_F(ScoreCacheTest, NeverReturnsAnOldScoreWhileItResizes) {
  SeededRandom random(1);
  std::map<uint64_t, double> scores;
  int resizing_hit_count = 0;
  for (int step = 0; step < 300'000; ++step) {
    if (step % 5000 == 0) cache.SetLimit(random.DrawBelow(kMiB));
    if (step % 500 == 0 && cache.is_resizing()) cache.RunResizeStep();
    const uint64_t member = random.DrawBelow(20'000);
    double& score = scores[member];
    if (const std::optional<double> cached = FindScore(member)) {
      ASSERT_EQ(*cached, score);
      resizing_hit_count += cache.is_resizing() ? 1 : 0;
    } else {
      InsertScore(member, score);
    }
    const auto new_score = random.DrawBool(0.1) ? std::nullopt : std::optional(score + 1);
    cache.ApplyRecord(
        {kLeaderboard.slot, kLeaderboard.id, std::to_string(member), score++, new_score});
  }
  EXPECT_GT(resizing_hit_count, 1000);
}

TEST_F(ScoreCacheTest, DropForgetsOnlyItsSlotsEvenAfterManyDrops) {
  constexpr CollectionKey kOther{SlotId{8}, CollectionId{1}};
  ResizeCache(kMiB);
  InsertScore(1, 1);
  InsertScore(1, 2, kOther);
  cache.DropSlots(SlotSet(kLeaderboard.slot));
  EXPECT_EQ(FindScore(1, kOther), 2);
  for (int drop_count = 0; drop_count < 70'000; ++drop_count) {
    ASSERT_EQ(FindScore(1), std::nullopt);
    cache.DropSlots(SlotSet(kLeaderboard.slot));
  }
}

}  // namespace
}  // namespace pinkv::range
