#include "runtime/pacing/wakeup_limiter.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

// Records a turn every millisecond for 100 ms. Returns the delay of the next wakeup.
Duration RecordTurns(WakeupLimiter& limiter, MonotonicTime& now, size_t completion_count) {
  for (int turn = 0; turn < 100; ++turn) limiter.RecordTurn(now += 1ms, completion_count);
  return std::max(limiter.earliest_wakeup(), now) - now;
}

TEST(WakeupLimiterTest, DelaysOnlyABusyLoop) {
  WakeupLimiter limiter(1ms);
  MonotonicTime now(1h);
  EXPECT_EQ(RecordTurns(limiter, now, 1), 0ms);
  EXPECT_EQ(RecordTurns(limiter, now, 50), 1ms);
  limiter.RecordTurn(now += 1ms, 0);
  EXPECT_LE(limiter.earliest_wakeup(), now);
  EXPECT_EQ(RecordTurns(limiter, now, 1), 0ms);
}

TEST(WakeupLimiterTest, ZeroIntervalNeverDelays) {
  WakeupLimiter limiter(0ms);
  MonotonicTime now(1h);
  EXPECT_EQ(RecordTurns(limiter, now, 1000), 0ms);
}

}  // namespace
}  // namespace pinkv
