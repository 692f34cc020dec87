#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "node/admin/saturation_monitor.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

TEST(SlotLoadMeterTest, CountsRequestsBytesReadsAndCpuTime) {
  SlotLoadMeter meter;
  meter.AddRequest({.slot = {1}, .weight = 100, .execution_time = 15us});
  meter.AddRequest({.slot = {2}, .weight = 100, .link_bytes = 4 * kKiB});
  meter.AddRequest({.slot = {3}, .weight = 100, .execution_time = 120us});
  meter.AddDiskRead({4});
  EXPECT_EQ(meter.EndInterval(500ms, 0s, 1), 2 * (100 + 500 + 2100 + 10));
  meter.EndInterval(1s, 0s, 1);
  const std::vector<double> loads = meter.ComputeMeanLoads();
  EXPECT_THAT(std::vector(loads.begin(), loads.begin() + 5),
              testing::ElementsAre(0, 100, 500, 2100, 10));
}

TEST(SlotLoadMeterTest, WaitsAreNoCpuTime) {
  SlotLoadMeter meter;
  for (const auto& [yielded_time, expected_load] : {std::pair(0ms, 1000), {50ms, 11'000}}) {
    meter.AddRequest({.weight = 1000, .execution_time = 20ms, .has_suspended = true});
    EXPECT_NEAR(meter.EndInterval(1s, yielded_time, 1), expected_load, 1);
  }
}

// Runs two minutes at the lowest sampling rate. Returns the number of steady seconds.
int CountSteadySeconds(const std::function<SlotRange(int second)>& get_hot_range) {
  std::mt19937 random(1);
  SlotLoadMeter meter;
  int count = 0;
  for (int second = 0; second < 120; ++second) {
    for (int index = 0; index < 256; ++index) {
      const SlotRange range = index % 20 == 0 ? SlotRange{{0}, {2047}} : get_hot_range(second);
      const auto slot = std::uniform_int_distribution(range.first.value, range.last.value)(random);
      meter.AddRequest({.slot = {slot}, .weight = 128, .link_bytes = 64U << random() % 6});
    }
    meter.EndInterval(1s, 0s, 1);
    count += meter.IsDistributionSteady() ? 1 : 0;
  }
  return count;
}

TEST(SlotLoadMeterTest, OnlyAHotSpotThatStaysIsSteady) {
  for (const uint16_t width : {1, 50, 1000}) {
    const auto get_range = [&](int index) -> SlotRange {
      const auto first = static_cast<uint16_t>(index * width);
      return {{first}, {static_cast<uint16_t>(first + width - 1)}};
    };
    EXPECT_EQ(CountSteadySeconds([&](int /*second*/) { return get_range(0); }), 120 - 23);
    EXPECT_EQ(CountSteadySeconds([&](int second) { return get_range(second / 15 % 2); }), 0);
  }
}

TEST(SlotLoadMeterTest, SurgeOfNineteenSecondsOnTheSameSlotsIsNotSteady) {
  SlotLoadMeter meter;
  for (int second = 0; second < 60; ++second) {
    meter.AddRequest({.weight = second >= 24 && second < 43 ? 100'000U : 10'000U});
    meter.EndInterval(1s, 0s, 1);
    const std::vector<double> loads = meter.ComputeMeanLoads();
    // A relief needs twice the load of another shard.
    EXPECT_FALSE(meter.IsDistributionSteady() && loads[0] >= 20'000) << second;
  }
}

TEST(SaturationDetectorTest, NeedsLoadAndASymptom) {
  const auto find_cause = [](const SaturationSample& sample) {
    SaturationDetector detector;
    for (int index = 0; index < 10; ++index) detector.AddSample(sample);
    return detector.cause();
  };
  EXPECT_EQ(find_cause({.load = 500'000, .median_latency = 5ms, .thread_utilization = 0.8}), "");
  EXPECT_EQ(find_cause({.load = 4000, .median_latency = 1s, .is_node_overloaded = true}), "");
  EXPECT_EQ(find_cause({.load = 10'000, .thread_utilization = 1}), "");
  EXPECT_THAT(find_cause({.load = 50'000, .thread_utilization = 1}), HasSubstr("100% busy"));
  EXPECT_THAT(find_cause({.load = 10'000, .refused_share = 0.5}), HasSubstr("refuses 50%"));
  EXPECT_THAT(find_cause({.load = 10'000, .median_latency = 1s}), HasSubstr("1000 ms"));
  EXPECT_THAT(find_cause({.load = 10'000, .is_node_overloaded = true}), HasSubstr("overloaded"));
}

TEST(SaturationDetectorTest, SaturationOfSeventeenSecondsIsReportedButDoesNotLast) {
  SaturationDetector detector;
  const SaturationSample saturated{.load = 10'000, .median_latency = 1s};
  for (int second = 0; second < 120; ++second) {
    detector.AddSample(second % 30 < 17 ? saturated : SaturationSample{});
    EXPECT_EQ(detector.is_saturated(), second % 30 >= 3 && second % 30 < 21) << second;
    EXPECT_FALSE(detector.IsLasting()) << second;
  }
  for (int second = 0; second < 20; ++second) detector.AddSample(saturated);
  EXPECT_TRUE(detector.IsLasting());
}

}  // namespace
}  // namespace pinkv
