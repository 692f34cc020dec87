#include "runtime/uring/send_offload.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

struct Thread {
  explicit Thread(size_t core_count) : offload(/*min_load=*/0.8, core_count) {}

  void RunFor(Duration duration, Duration cpu_time_per_ms, size_t offloaded_sends_per_ms = 0) {
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      cpu_time += cpu_time_per_ms;
      offload.RecordOffloadedSends(offloaded_sends_per_ms);
      if (offload.IsUpdateDue(now)) offload.Update(now, cpu_time);
    }
  }

  SendOffload offload;
  MonotonicTime now{1h};
  Duration cpu_time{};
};

TEST(SendOffloadTest, LastsWhileTheThreadWouldBeBusyWithItsSends) {
  Thread thread(4);
  thread.RunFor(1s, 700us);
  EXPECT_FALSE(thread.offload.is_active());
  thread.RunFor(50ms, 1ms);
  EXPECT_TRUE(thread.offload.is_active());
  thread.RunFor(1s, 500us, 50);
  EXPECT_TRUE(thread.offload.is_active());
  thread.RunFor(1s, 400us, 20);
  EXPECT_FALSE(thread.offload.is_active());
}

TEST(SendOffloadTest, NeedsASpareCoreForEachBusyThread) {
  Thread first(2);
  Thread second(2);
  first.RunFor(1s, 1ms);
  EXPECT_TRUE(first.offload.is_active());
  second.RunFor(1s, 1ms);
  EXPECT_FALSE(first.offload.is_active());
  EXPECT_FALSE(second.offload.is_active());
  second.offload.Reset();
  EXPECT_TRUE(first.offload.is_active());
}

}  // namespace
}  // namespace pinkv
