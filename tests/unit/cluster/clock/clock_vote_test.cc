#include "cluster/clock/clock_vote.h"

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

TEST(ClockVoteTest, ReadingVotesOnlyIfBothEndsAreNearItsOffset) {
  EXPECT_EQ(EstimateOffset({-350, 350}), 0);
  EXPECT_EQ(EstimateOffset({200, 500}), 200);
  EXPECT_EQ(EstimateOffset({kHourMillis - 350, kHourMillis + 350}), kHourMillis);
  EXPECT_EQ(EstimateOffset({-1500, 100}), std::nullopt);
  EXPECT_EQ(EstimateOffset({90, 480}), std::nullopt);
}

TEST(ClockVoteTest, SlowReadingVerifiesOnlyAnExtrapolationThatItContains) {
  EXPECT_EQ(VerifyExtrapolation({-680, 520}, -80), 0);
  EXPECT_EQ(VerifyExtrapolation({kHourMillis - 600, kHourMillis + 600}, kHourMillis), kHourMillis);
  EXPECT_EQ(VerifyExtrapolation({-600, 600}, -3000), std::nullopt);
  EXPECT_EQ(VerifyExtrapolation({-1500, 100}, 0), std::nullopt);
}

TEST(ClockVoteTest, ExtrapolationsMustAgreeAndOneMustBeNarrow) {
  using Ranges = std::vector<OffsetRange>;
  EXPECT_EQ(FindCommonExtrapolation(Ranges{{0, 0}, {300, 310}}), 0);
  EXPECT_EQ(FindCommonExtrapolation(Ranges{{0, 0}, {600, 610}}), std::nullopt);
  EXPECT_EQ(FindCommonExtrapolation(Ranges{{-1500, 100}}), std::nullopt);
}

}  // namespace
}  // namespace pinkv
