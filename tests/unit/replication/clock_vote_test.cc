#include "replication/clock_vote.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

constexpr int64_t kHourMillis = 3'600'000;

TEST(ClockVoteTest, OneWrongClockIsOutvoted) {
  EXPECT_EQ(FindMajorityCorrection({3, kHourMillis}), 0);
  EXPECT_EQ(FindMajorityCorrection({-kHourMillis, -kHourMillis + 5}), -kHourMillis + 5);
  EXPECT_EQ(FindMajorityCorrection({kHourMillis, kHourMillis, kHourMillis}), kHourMillis);
  EXPECT_EQ(FindMajorityCorrection({0, 0, -kHourMillis}), 0);
}

TEST(ClockVoteTest, ThreeDifferentClocksYieldTheMedian) {
  EXPECT_EQ(FindMajorityCorrection({400, 800}), 400);
  EXPECT_EQ(FindMajorityCorrection({-400, 400}), 0);
}

TEST(ClockVoteTest, MajorityNeedsASecondClockThatAgrees) {
  EXPECT_EQ(FindMajorityCorrection({}), std::nullopt);
  EXPECT_EQ(FindMajorityCorrection({kClockToleranceMillis}), 0);
  EXPECT_EQ(FindMajorityCorrection({kClockToleranceMillis + 1}), std::nullopt);
}

TEST(ClockVoteTest, TieGoesToTheClockThatContinuesTheAgreedTime) {
  EXPECT_EQ(BreakClockTie(kHourMillis, 10), 0);
  EXPECT_EQ(BreakClockTie(kHourMillis, kHourMillis - 10), kHourMillis);
  EXPECT_EQ(BreakClockTie(kHourMillis, -5000), std::nullopt);
  EXPECT_EQ(BreakClockTie(kHourMillis, std::nullopt), std::nullopt);
  EXPECT_EQ(BreakClockTie(300, std::nullopt), 150);
}

}  // namespace
}  // namespace pinkv
