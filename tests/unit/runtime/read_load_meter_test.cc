#include "runtime/pacing/read_load_meter.h"

#include <gtest/gtest.h>

#include <vector>

namespace pinkv {
namespace {

class ReadLoadMeterTest : public testing::Test {
 protected:
  // Reads at `rate` from a disk that completes `quota` reads at once in each period of 100 ms, and
  // the next 16 at the period's end. The others go elsewhere.
  void ReadFor(Duration duration, int rate, int quota) {
    for (const MonotonicTime end = now + duration; now < end;) {
      const MonotonicTime period_end = now + 100ms;
      std::vector<MonotonicTime> delayed;
      for (int count = 0; now < period_end; now += Duration(1s) / rate, ++count) {
        if (count >= quota + 16) continue;
        meter.BeginRead(now);
        count < quota ? meter.EndRead(now, now) : delayed.push_back(now);
      }
      for (const MonotonicTime start_time : delayed) meter.EndRead(start_time, now);
    }
  }

  ReadLoadMeter meter;
  MonotonicTime now{1h};
};

TEST_F(ReadLoadMeterTest, FastDiskHasNoCapDespiteIsolatedStalls) {
  for (int round = 0; round < 10; ++round) {
    ReadFor(200ms, 4000, /*quota=*/100);
    ReadFor(800ms, 4000, /*quota=*/1000);
  }
  EXPECT_NEAR(meter.GetLoad(now).reads_per_second, 3600, 400);
  EXPECT_EQ(meter.GetLoad(now).utilization, 0);
}

TEST_F(ReadLoadMeterTest, LearnsTheCapFromASeriesOfStallsAndForgetsIt) {
  ReadFor(500ms, 4000, /*quota=*/284);
  EXPECT_NEAR(meter.GetLoad(now).cap, 3000, 30);
  ReadFor(30s, 2000, /*quota=*/284);
  EXPECT_NEAR(meter.GetLoad(now).utilization, 2.0 / 3, 0.02);
  EXPECT_GT(meter.GetLoad(now + 70s).cap, 10'000);
  EXPECT_EQ(meter.GetLoad(now + 5min).cap, 0);
}

TEST_F(ReadLoadMeterTest, EstimateRecoversAfterBackgroundReadsTookPartOfTheQuota) {
  ReadFor(500ms, 4000, /*quota=*/284);
  ReadFor(2s, 2000, /*quota=*/84);
  EXPECT_NEAR(meter.GetLoad(now).cap, 1000, 100);
  EXPECT_NEAR(meter.GetLoad(now + 6s).cap, 3000, 30);
}

TEST_F(ReadLoadMeterTest, RepeatedStallsCorrectAHighEstimate) {
  ReadFor(500ms, 5000, /*quota=*/344);
  ReadFor(5s, 4000, /*quota=*/284);
  EXPECT_NEAR(meter.GetLoad(now + 6s).cap, 3000, 50);
}

TEST_F(ReadLoadMeterTest, SustainedRateCorrectsALowFirstEstimate) {
  ReadFor(500ms, 2000, /*quota=*/84);
  ReadFor(10s, 2500, /*quota=*/284);
  EXPECT_GT(meter.GetLoad(now).cap, 2200);
}

TEST_F(ReadLoadMeterTest, IsStalledWhileNoPendingReadCompletes) {
  meter.BeginRead(now);
  meter.BeginRead(now);
  EXPECT_FALSE(meter.GetLoad(now + 2ms).is_stalled);
  EXPECT_TRUE(meter.GetLoad(now + 4ms).is_stalled);
  meter.EndRead(now, now + 5ms);
  EXPECT_FALSE(meter.GetLoad(now + 6ms).is_stalled);
  meter.EndRead(now, now + 6ms);
  EXPECT_FALSE(meter.GetLoad(now + 1s).is_stalled);
}

}  // namespace
}  // namespace pinkv
