#include "runtime/uring/io_offload.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

struct Thread {
  explicit Thread(size_t core_count) : offload(/*min_load=*/0.8, core_count) {}

  void RunFor(Duration duration, Duration cpu_time_per_ms, size_t offloaded_sends_per_ms = 0,
              size_t offloaded_reads_per_ms = 0) {
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      cpu_time += cpu_time_per_ms;
      offload.RecordOffloadedSends(offloaded_sends_per_ms);
      offload.RecordOffloadedReads(offloaded_reads_per_ms);
      if (offload.IsUpdateDue(now)) offload.Update(now, cpu_time, is_ticking);
    }
  }

  IoOffload offload;
  MonotonicTime now{1h};
  Duration cpu_time{};
  bool is_ticking = false;
};

TEST(IoOffloadTest, LastsWhileTheThreadWouldBeBusyWithItsSends) {
  Thread thread(4);
  thread.RunFor(1s, 700us);
  EXPECT_FALSE(thread.offload.offloads_sends());
  thread.RunFor(50ms, 1ms);
  EXPECT_TRUE(thread.offload.offloads_sends());
  thread.RunFor(1s, 500us, 50);
  EXPECT_TRUE(thread.offload.offloads_sends());
  thread.RunFor(1s, 400us, 20);
  EXPECT_FALSE(thread.offload.offloads_sends());
}

TEST(IoOffloadTest, StartsWithTheReadsAndLastsWhileTheyWouldKeepTheThreadBusy) {
  Thread thread(4);
  thread.RunFor(1s, 550us);
  EXPECT_FALSE(thread.offload.offloads_reads());
  thread.RunFor(1s, 700us);
  EXPECT_TRUE(thread.offload.offloads_reads());
  thread.RunFor(1s, 550us, 0, /*offloaded_reads_per_ms=*/30);
  EXPECT_TRUE(thread.offload.offloads_reads());
  EXPECT_FALSE(thread.offload.offloads_sends());
  thread.RunFor(1s, 450us, 0, /*offloaded_reads_per_ms=*/10);
  EXPECT_FALSE(thread.offload.offloads_reads());
}

TEST(IoOffloadTest, KeepsTheSendsWhileHandingOverTheReadsLeavesRoom) {
  Thread thread(4);
  thread.RunFor(1s, 700us, 0, /*offloaded_reads_per_ms=*/40);
  EXPECT_NEAR(thread.offload.average_load(), 0.9, 0.01);
  EXPECT_TRUE(thread.offload.offloads_reads());
  EXPECT_FALSE(thread.offload.offloads_sends());
  thread.RunFor(50ms, 900us, 0, /*offloaded_reads_per_ms=*/40);
  EXPECT_TRUE(thread.offload.offloads_sends());
}

TEST(IoOffloadTest, TickingThreadKeepsItsSendsUpToAHigherLoad) {
  Thread thread(4);
  thread.is_ticking = true;
  thread.RunFor(1s, 815us);
  EXPECT_FALSE(thread.offload.offloads_sends());
  thread.is_ticking = false;
  thread.RunFor(20ms, 815us);
  EXPECT_TRUE(thread.offload.offloads_sends());
}

TEST(IoOffloadTest, TickingThreadKeepsItsReadsUpToAHigherLoad) {
  Thread thread(4);
  thread.is_ticking = true;
  thread.RunFor(1s, 760us);
  EXPECT_FALSE(thread.offload.offloads_reads());
  thread.RunFor(50ms, 1ms);
  EXPECT_TRUE(thread.offload.offloads_reads());
  thread.RunFor(1s, 660us, 0, /*offloaded_reads_per_ms=*/20);
  EXPECT_FALSE(thread.offload.offloads_reads());
}

TEST(IoOffloadTest, NeedsASpareCoreForEachBusyThread) {
  Thread first(2);
  Thread second(2);
  first.RunFor(1s, 1ms);
  EXPECT_TRUE(first.offload.offloads_sends());
  second.RunFor(1s, 1ms);
  EXPECT_FALSE(first.offload.offloads_sends());
  EXPECT_FALSE(second.offload.offloads_reads());
  second.offload.Reset();
  EXPECT_TRUE(first.offload.offloads_sends());
}

}  // namespace
}  // namespace pinkv
