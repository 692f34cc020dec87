#include "load/leaderboard_model.h"

#include <gtest/gtest.h>

#include <set>

namespace pinkv::bench {
namespace {

constexpr uint32_t kMemberCount = 1000;

class LeaderboardModelTest : public testing::Test {
 protected:
  ScoredMember MakeEntry(uint32_t member, uint32_t increment_count = 0) const {
    return {member, model_.ComputeScore(member, increment_count)};
  }
  bool AllowsRank(uint32_t member, int64_t rank) const {
    return model_.CheckRank(member, model_.TakeSnapshot(member), rank).has_value();
  }
  bool AllowsRange(const std::vector<ScoredMember>& entries) const {
    return model_.CheckRange(entries).has_value();
  }

  LeaderboardModel model_{1, kMemberCount};
};

TEST_F(LeaderboardModelTest, InitialRanksAreDistinctAndCheckedExactly) {
  std::set<int64_t> ranks;
  for (uint32_t member = 0; member < kMemberCount; ++member) {
    const int64_t rank = kMemberCount - 1 - MakeEntry(member).score;
    ranks.insert(rank);
    EXPECT_TRUE(AllowsRank(member, rank));
    EXPECT_FALSE(AllowsRank(member, rank - 1) || AllowsRank(member, rank + 1));
    EXPECT_EQ(ParseMemberName(FormatMemberName(member)), member);
  }
  EXPECT_EQ(ranks.size(), kMemberCount);
}

TEST_F(LeaderboardModelTest, RankIsUncertainOnlyWhileIncrementsArePending) {
  for (const Outcome outcome : {Outcome::kRefused, Outcome::kAcknowledged}) {
    model_.BeginIncrement(1);
    model_.BeginIncrement(1);
    EXPECT_TRUE(AllowsRank(0, 0) && AllowsRank(0, 1));
    EXPECT_TRUE(model_.FinishIncrement(MakeEntry(1, 2), 0, outcome));
    EXPECT_TRUE(model_.FinishIncrement(MakeEntry(1, 1), 0, outcome));
    EXPECT_EQ(AllowsRank(0, 0), outcome == Outcome::kRefused);
    EXPECT_EQ(AllowsRank(0, 1), outcome == Outcome::kAcknowledged);
  }
}

TEST_F(LeaderboardModelTest, RangeMustBeOrderedDistinctAndWritten) {
  EXPECT_TRUE(AllowsRange({MakeEntry(0), MakeEntry(1)}));
  EXPECT_FALSE(AllowsRange({MakeEntry(1), MakeEntry(0)}));
  EXPECT_FALSE(AllowsRange({MakeEntry(0, 1)}));
  model_.BeginIncrement(0);
  EXPECT_TRUE(AllowsRange({MakeEntry(0, 1)}));
  EXPECT_FALSE(AllowsRange({MakeEntry(0, 1), MakeEntry(0)}));
}

TEST_F(LeaderboardModelTest, TopMustNotSkipMember) {
  const std::vector top = {MakeEntry(0), MakeEntry(2)};
  for (uint32_t member = 0; member < 4; ++member) {
    EXPECT_EQ(model_.CheckTopIncludes(top, member, 0).has_value(), member != 1);
  }
}

}  // namespace
}  // namespace pinkv::bench
