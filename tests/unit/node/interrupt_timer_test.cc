#include "server/scripting/interrupt_timer.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <atomic>
#include <ctime>

namespace pinkv {
namespace {

// Stays in the executable's code, where signals count as interrupts, for at most `cpu_time`.
void SpinUntil(absl::FunctionRef<bool()> is_done, std::clock_t cpu_time) {
  const std::clock_t deadline = std::clock() + cpu_time;
  while (std::clock() < deadline) {
    for (int iteration = 0; iteration < 100'000; ++iteration) {
      if (is_done()) return;
    }
  }
}

TEST(InterruptTimerTest, HandlerIsNotInterruptedAndRunsAgainAfterItReturns) {
  if (__has_feature(thread_sanitizer) != 0) GTEST_SKIP() << "ThreadSanitizer defers signals";
  SetInterruptTimersEnabled(true);
  const absl::Cleanup disable_timers = [] { SetInterruptTimersEnabled(false); };
  std::atomic<int> call_count = 0;
  std::atomic<bool> has_nested_call = false;
  const auto has_second_call = [&] { return call_count > 1; };

  RunWithInterrupts([&] { SpinUntil(has_second_call, 10 * CLOCKS_PER_SEC); },
                    [&] {
                      if (++call_count > 1) return;
                      SpinUntil(has_second_call, CLOCKS_PER_SEC / 10);
                      has_nested_call = has_second_call();
                    });

  EXPECT_FALSE(has_nested_call);
  EXPECT_GT(call_count, 1);
}

}  // namespace
}  // namespace pinkv
