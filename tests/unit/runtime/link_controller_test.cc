#include "runtime/pacing/link_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "runtime/pacing/repair_floor.h"
#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

// A fluid model of a first-in, first-out link behind a token bucket. A message enters it every
// millisecond, and is reported when it has passed.
class LinkControllerTest : public testing::Test {
 protected:
  struct Measurement {
    double utilization = 0;
    double mean_queue_seconds = 0;
    double max_queue_seconds = 0;
  };

  Measurement RunLink(Duration duration) {
    constexpr double kStepSeconds = 0.001;
    const auto step_count = static_cast<double>(duration / 1ms);
    Measurement result;
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      if (is_repair) controller.RecordRepairActivity(now);
      const double rate = std::min(controller.GetRate(now).value_or(0), demand);
      const double sent_bytes = std::min(rate * kStepSeconds, kBufferBytes - queued_bytes);
      token_bytes = std::min(token_bytes + capacity * kStepSeconds, capacity * kBurstSeconds);
      const double delivered_bytes = std::min(queued_bytes + sent_bytes, token_bytes);
      token_bytes -= delivered_bytes;
      queued_bytes += sent_bytes - delivered_bytes;
      controller.RecordBackgroundBytes(sent_bytes);
      const std::chrono::duration<double> queue_delay(queued_bytes / capacity);
      PassMessage(std::chrono::ceil<Duration>(queue_delay));
      result.utilization += delivered_bytes / (capacity * kStepSeconds) / step_count;
      result.mean_queue_seconds += queue_delay.count() / step_count;
      result.max_queue_seconds = std::max(result.max_queue_seconds, queue_delay.count());
    }
    return result;
  }

  void PassMessage(Duration queue_delay) {
    if (random.DrawBelow(1000) < stalls_per_second) stall_end = now + stall_duration;
    const Duration loop_delay = random.DrawBelow(100) < busy_percent ? 5ms : 0ms;
    const bool is_in_burst = (now - MonotonicTime{}) % burst_period < burst_duration;
    if ((now - MonotonicTime{}) % message_interval == 0s) {
      messages.push_back(
          {now, now + queue_delay + (is_in_burst ? 10ms : 2ms), loop_delay + machine_delay});
    }
    for (; !messages.empty() && now >= std::max(messages.front().arrival_time, stall_end);
         messages.pop_front()) {
      const Message& message = messages.front();
      controller.RecordQueueDelay(now, now - 2ms - message.send_time + message.other_delay);
    }
  }

  struct Message {
    MonotonicTime send_time;
    MonotonicTime arrival_time;
    Duration other_delay;
  };

  static constexpr double kBufferBytes = 4 * kMiB;
  static constexpr double kBurstSeconds = 0.005;
  LinkController controller{6 * kMiB};
  MonotonicTime now = MonotonicTime{} + 1h;
  SeededRandom random{1};
  std::deque<Message> messages;
  double capacity = 60e6;
  double demand = 1e12;
  double token_bytes = 0;
  double queued_bytes = 0;
  Duration message_interval = 1ms;
  uint64_t stalls_per_second = 0;
  Duration stall_duration = 100ms;
  MonotonicTime stall_end;
  uint64_t busy_percent = 0;
  Duration machine_delay{};
  // Every message takes 8 ms longer for `burst_duration` of each `burst_period`.
  Duration burst_duration{};
  Duration burst_period = 1s;
  bool is_repair = false;
};

TEST_F(LinkControllerTest, FillsLinkWithoutStandingQueue) {
  for (const double bytes_per_second : {60e6, 25e6, 1000e6}) {
    capacity = bytes_per_second;
    RunLink(3s);
    const Measurement result = RunLink(60s);
    EXPECT_GT(result.utilization, 0.9) << capacity;
    EXPECT_LT(result.mean_queue_seconds, 0.002) << capacity;
    EXPECT_LT(result.max_queue_seconds, 0.01) << capacity;
  }
}

TEST_F(LinkControllerTest, ReachesTheCapacityInASecondWithAShortQueue) {
  for (const double bytes_per_second : {15e6, 60e6, 200e6}) {
    controller = LinkController(6 * kMiB);
    capacity = bytes_per_second;
    demand = 0;
    RunLink(10s);
    demand = 1e12;
    EXPECT_LT(RunLink(1s).max_queue_seconds, 0.025) << capacity;
    EXPECT_GT(RunLink(1s).utilization, 0.85) << capacity;
  }
}

TEST_F(LinkControllerTest, BurstsOfWorkDoNotRaiseTheRate) {
  capacity = 1000e6;
  for (int burst = 0; burst < 100; ++burst) {
    demand = 1e12;
    RunLink(40ms);
    demand = 0;
    RunLink(60ms);
  }
  EXPECT_LT(controller.GetRate(now).value(), 20e6);
}

TEST_F(LinkControllerTest, FewMessagesSuffice) {
  message_interval = 25ms;
  EXPECT_LT(RunLink(3s).max_queue_seconds, 0.05);
  EXPECT_GT(RunLink(30s).utilization, 0.85);
}

TEST_F(LinkControllerTest, UnrelatedStallsDoNotRatchetRateDown) {
  stalls_per_second = 1;
  RunLink(10s);
  EXPECT_GT(RunLink(120s).utilization, 0.8);
  stalls_per_second = 10;
  stall_duration = 20ms;
  EXPECT_GT(RunLink(120s).utilization, 0.8);
}

TEST_F(LinkControllerTest, UnrelatedLatencyBurstsDoNotRatchetRateDown) {
  for (const bool has_repair : {false, true}) {
    for (const auto& [duration, period] :
         {std::pair<Duration, Duration>{400ms, 1s}, {400ms, 2s}, {150ms, 400ms}, {70ms, 200ms}}) {
      controller = LinkController(6 * kMiB);
      is_repair = has_repair;
      burst_duration = duration;
      burst_period = period;
      RunLink(5s);
      EXPECT_GT(RunLink(60s).utilization, 0.8) << has_repair << " " << duration / 1ms;
    }
  }
}

TEST_F(LinkControllerTest, BurstsBeforeATransferDoNotSlowItsStart) {
  burst_duration = 400ms;
  demand = 0;
  RunLink(10s);
  demand = 1e12;
  RunLink(2s);
  EXPECT_GT(RunLink(5s).utilization, 0.8);
}

TEST_F(LinkControllerTest, RepairYieldsToASaturatedLinkDespiteBursts) {
  is_repair = true;
  burst_duration = 400ms;
  RunLink(20s);
  capacity = 20e6;
  RunLink(2s);
  EXPECT_LT(controller.GetRate(now).value(), 1.25 * capacity);
  const Measurement during_bursts = RunLink(60s);
  EXPECT_GT(during_bursts.utilization, 0.75);
  EXPECT_LT(during_bursts.mean_queue_seconds, 0.015);
  burst_duration = 0s;
  RunLink(15s);
  EXPECT_LT(RunLink(20s).mean_queue_seconds, 0.002);
}

TEST_F(LinkControllerTest, RepairYieldsOnALinkJustBelowItsFloor) {
  is_repair = true;
  capacity = 0.95 * RepairFloor::kMaxRate;
  burst_duration = 200ms;
  RunLink(10s);
  const Measurement result = RunLink(60s);
  EXPECT_GT(result.utilization, 0.8);
  EXPECT_LT(result.mean_queue_seconds, 0.003);
}

TEST_F(LinkControllerTest, RepairThatPausesKeepsItsRate) {
  is_repair = true;
  for (int step = 0; step < 50; ++step) {
    demand = 1e12;
    RunLink(40ms);
    demand = 0;
    RunLink(60ms);
  }
  EXPECT_DOUBLE_EQ(controller.GetRate(now).value(), RepairFloor::kMaxRate);
}

TEST_F(LinkControllerTest, BusyLoopDoesNotLowerTheRate) {
  capacity = 1000e6;
  busy_percent = 50;
  RunLink(2s);
  EXPECT_GT(RunLink(20s).utilization, 0.8);
}

TEST_F(LinkControllerTest, AdoptsAndForgetsTheDelayOfASlowMachine) {
  RunLink(5s);
  machine_delay = 6ms;
  EXPECT_GT(RunLink(20s).utilization, 0.8);
  machine_delay = 0s;
  RunLink(10s);
  EXPECT_LT(RunLink(20s).mean_queue_seconds, 0.002);
}

}  // namespace
}  // namespace pinkv
