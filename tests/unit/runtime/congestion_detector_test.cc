#include "runtime/pacing/congestion_detector.h"

#include <gtest/gtest.h>

#include <utility>

namespace pinkv {
namespace {

class CongestionDetectorTest : public testing::Test {
 protected:
  // Records windows of 20 ms. Returns whether one of them has reported congestion.
  bool RecordDelay(double milliseconds, int window_count = 1) {
    bool has_congestion = false;
    for (int index = 0; index < window_count; ++index) {
      const double delay = milliseconds / 1000;
      const auto congestion =
          detector_.RecordWindow({.seconds = 0.02,
                                  .delay = delay,
                                  .delay_rise = delay - std::exchange(previous_delay_, delay),
                                  .throughput = 50e6,
                                  .backlog_bytes = backlog_bytes_,
                                  .exceeds_target = milliseconds > 2.5,
                                  .reflects_rate = true});
      has_congestion |= congestion.has_value();
      probing_window_count_ += detector_.is_probing() ? 1 : 0;
    }
    return has_congestion;
  }

  // An unrelated burst of 8 ms for 400 ms. Returns the windows in which it has probed.
  int RecordBurst() {
    probing_window_count_ = 0;
    RecordDelay(8, 20);
    RecordDelay(0, 30);
    return probing_window_count_;
  }

  CongestionDetector detector_;
  double previous_delay_ = 0;
  double backlog_bytes_ = 0;
  int probing_window_count_ = 0;
};

TEST_F(CongestionDetectorTest, OnlyADelayThatFallsDuringItsProbeIsCongestion) {
  EXPECT_FALSE(RecordDelay(3));
  EXPECT_FALSE(detector_.is_probing());
  EXPECT_FALSE(RecordDelay(4));
  EXPECT_TRUE(detector_.is_probing());
  EXPECT_TRUE(RecordDelay(1));
  EXPECT_FALSE(RecordDelay(8, 40));
}

TEST_F(CongestionDetectorTest, DelayOfOverASecondIsCongestionWithoutFalling) {
  EXPECT_TRUE(RecordDelay(8, 60));
}

TEST_F(CongestionDetectorTest, KnownBurstsNeedNoProbeButAHigherDelayDoes) {
  EXPECT_GT(RecordBurst(), 0);
  RecordBurst();
  EXPECT_EQ(RecordBurst(), 0);
  RecordDelay(20, 2);
  EXPECT_TRUE(detector_.is_probing());
}

TEST_F(CongestionDetectorTest, RepeatedCongestionEndsTheTolerance) {
  for (int index = 0; index < 3; ++index) RecordBurst();
  int previous_window_count = 100;
  for (int index = 0; index < 3; ++index) {
    int window_count = 0;
    for (; !detector_.is_probing(); ++window_count) RecordDelay(3 + 0.5 * window_count);
    EXPECT_TRUE(RecordDelay(0));
    EXPECT_LT(window_count, std::exchange(previous_window_count, window_count) - 1);
  }
}

TEST_F(CongestionDetectorTest, ProbeLastsUntilTheReceiversBuffersAreFull) {
  RecordDelay(8, 2);
  for (int index = 0; index < 5; ++index) {
    backlog_bytes_ += 500'000;
    RecordDelay(8);
  }
  EXPECT_TRUE(RecordDelay(4));
}

}  // namespace
}  // namespace pinkv
