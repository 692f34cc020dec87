#include "load/statistics.h"

#include <gtest/gtest.h>

namespace pinkv::bench {
namespace {

TEST(LatencyHistogramTest, MergedQuantilesAreRoundedUpByLessThanOnePercent) {
  std::array<LatencyHistogram, 2> parts;
  for (int sample = 1; sample <= 10'000; ++sample) parts[sample > 100].Record(sample * 100us);
  parts[0].Merge(parts[1]);
  for (const double fraction : {0.001, 0.5, 0.99, 0.999}) {
    EXPECT_GE(parts[0].ComputeQuantile(fraction), fraction * 1s);
    EXPECT_LE(parts[0].ComputeQuantile(fraction), fraction * 1008ms);
  }
  EXPECT_EQ(parts[0].ComputeQuantile(1), 1s);
}

TEST(StallTrackerTest, OnlyAnAcknowledgedWriteEndsWriteStall) {
  const MonotonicTime start(1s);
  const SlotId slot{3};
  StallTracker tracker;
  for (const Duration offset : {0ms, 10ms, 20ms}) tracker.BeginRequest(slot, true, start + offset);
  tracker.BeginRequest(slot, false, start + 30ms);
  EXPECT_EQ(tracker.FinishRequest(slot, false, true, start + 31ms), 1ms);
  EXPECT_EQ(tracker.FinishRequest(slot, true, false, start + 50ms), 50ms);
  EXPECT_EQ(tracker.FinishRequest(slot, true, true, start + 80ms), 80ms);
  EXPECT_EQ(tracker.FinishRequest(slot, true, true, start + 82ms), 2ms);

  tracker.BeginRequest(slot, true, start + 500ms);
  EXPECT_EQ(tracker.FinishRequest(slot, true, true, start + 503ms), 3ms);
}

}  // namespace
}  // namespace pinkv::bench
