#include "runtime/pacing/queue_delay_estimator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

class QueueDelayEstimatorTest : public testing::Test {
 protected:
  // Returns the lower quartiles of the estimates. The clocks differ by a value that wraps, and
  // drift by 100 ppm.
  QueueDelayEstimator::Estimate RunPath(Duration duration, Duration incoming, Duration outgoing) {
    std::vector<Duration> incoming_delays;
    std::vector<Duration> outgoing_delays;
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      const Duration loop_delay = random.DrawBelow(100) < busy_percent ? 5ms : 0ms;
      const Duration offset = (now - MonotonicTime{}) / 10'000 - 3ms;
      const auto estimate = estimator.RecordSample(
          now, {2ms + incoming + outgoing + loop_delay,
                static_cast<uint32_t>((offset + 1ms + incoming + loop_delay) / 1us)});
      if (!estimate) continue;
      incoming_delays.push_back(estimate->incoming_delay);
      outgoing_delays.push_back(estimate->outgoing_delay);
    }
    std::ranges::sort(incoming_delays);
    std::ranges::sort(outgoing_delays);
    const size_t index = incoming_delays.size() / 4;
    return {incoming_delays.at(index), outgoing_delays.at(index)};
  }

  QueueDelayEstimator estimator;
  SeededRandom random{1};
  MonotonicTime now;
  uint64_t busy_percent = 0;
};

TEST_F(QueueDelayEstimatorTest, ABusyLoopIsNoQueue) {
  RunPath(1s, 0s, 0s);
  busy_percent = 40;
  const auto [incoming, outgoing] = RunPath(10s, 0s, 0s);
  EXPECT_LT(incoming + outgoing, 100us);
}

TEST_F(QueueDelayEstimatorTest, FindsTheDirectionOfAQueue) {
  busy_percent = 20;
  for (const Duration incoming : {4ms, 0ms, 1ms}) {
    RunPath(20s, 0s, 0s);
    const auto estimate = RunPath(2s, incoming, 4ms - incoming);
    EXPECT_LT(abs(estimate.incoming_delay - incoming), 250us);
    EXPECT_LT(abs(estimate.outgoing_delay - (4ms - incoming)), 250us);
  }
}

TEST_F(QueueDelayEstimatorTest, AdoptsALongerPath) {
  RunPath(1s, 0s, 0s);
  RunPath(61s, 5ms, 5ms);
  const auto [incoming, outgoing] = RunPath(1s, 5ms, 5ms);
  EXPECT_EQ(incoming + outgoing, 0s);
}

}  // namespace
}  // namespace pinkv
