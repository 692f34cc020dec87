#include "runtime/pacing/rate_controller.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

// A fluid model of a first-in, first-out link, sampled every millisecond.
class RateControllerTest : public testing::Test {
 protected:
  struct Measurement {
    double utilization = 0;
    double mean_queue_seconds = 0;
  };

  Measurement RunLink(Duration duration) {
    constexpr double kStepSeconds = 0.001;
    const auto step_count = static_cast<double>(duration / 1ms);
    Measurement result;
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      const double sent_bytes =
          std::min(controller.GetRate(now) * kStepSeconds, kBufferBytes - queued_bytes);
      const double delivered_bytes = std::min(queued_bytes + sent_bytes, capacity * kStepSeconds);
      queued_bytes += sent_bytes - delivered_bytes;
      if (random.DrawBelow(1000) < noise_bursts_per_second) {
        noise_end = now + 100ms;
      }
      const std::chrono::duration<double> queue_delay(queued_bytes / capacity);
      controller.RecordBackgroundBytes(sent_bytes);
      controller.RecordLatency(now, (now < noise_end ? 10 : 1) * base_latency +
                                        std::chrono::ceil<Duration>(queue_delay));
      result.utilization += delivered_bytes / (capacity * kStepSeconds) / step_count;
      result.mean_queue_seconds += queue_delay.count() / step_count;
    }
    return result;
  }

  static constexpr double kBufferBytes = 4 * kMiB;
  RateController controller{6 * kMiB, 1ms};
  MonotonicTime now = MonotonicTime{} + 1h;
  MonotonicTime noise_end;
  SeededRandom random{1};
  Duration base_latency = 3ms;
  double capacity = 60e6;
  uint64_t noise_bursts_per_second = 0;
  double queued_bytes = 0;
};

TEST_F(RateControllerTest, FillsLinkWithoutStandingQueue) {
  controller.RecordLatency(now, base_latency);
  for (const double bytes_per_second : {60e6, 25e6, 1000e6}) {
    capacity = bytes_per_second;
    RunLink(10s);
    const Measurement result = RunLink(60s);
    EXPECT_GT(result.utilization, 0.8) << capacity;
    EXPECT_LT(result.mean_queue_seconds, 0.003) << capacity;
  }
}

TEST_F(RateControllerTest, UnrelatedBurstsDoNotRatchetRateDown) {
  controller.RecordLatency(now, base_latency);
  noise_bursts_per_second = 1;
  RunLink(10s);
  EXPECT_GT(RunLink(120s).utilization, 0.8);
}

TEST_F(RateControllerTest, AdoptsHigherBaseline) {
  controller.RecordLatency(now, base_latency);
  RunLink(20s);
  base_latency = 30ms;
  EXPECT_GT(RunLink(20s).utilization, 0.8);
}

}  // namespace
}  // namespace pinkv
