#include <gmock/gmock.h>

#include <thread>

#include "runtime/async/combinators.h"
#include "runtime/uring/uring_runtime.h"
#include "unit/runtime/test_environment.h"

namespace pinkv {
namespace {

class TaskTest : public RuntimeContractTest {};

TEST_P(TaskTest, EndOfTurnFollowsReadyTasksAndPrecedesYieldedOnes) {
  std::vector<std::string> events;
  const auto record_phases = [&]() -> Task<> {
    events.emplace_back("ready");
    co_await runtime().WaitForEndOfTurn();
    events.emplace_back("end");
    co_await runtime().Yield();
    events.emplace_back("yielded");
  };
  const SpawnedTask first(runtime(), record_phases());
  RunTask(record_phases());
  EXPECT_THAT(events, testing::ElementsAre("ready", "ready", "end", "end", "yielded", "yielded"));
}

TEST_P(TaskTest, TimeoutRunsDestructorsOfCancelledTask) {
  Semaphore semaphore(runtime(), 1);
  const auto hold_permit = [&]() -> Task<Status> {
    const auto permit = co_await semaphore.Acquire();
    co_await runtime().SleepUntil(kNoDeadline);
    co_return Status();
  };
  EXPECT_EQ(GetErrorCode(RunTask(WithTimeout(runtime(), 1ms, hold_permit()))), ErrorCode::kTimeout);
  EXPECT_NE(RunTask(semaphore.Acquire()), nullptr);
}

TEST_P(TaskTest, WorkerFunctionUsesLocalVariables) {
  int call_count = 0;
  RunTask(runtime().RunOnWorker([&](const std::stop_token& stop) {
    EXPECT_FALSE(stop.stop_requested());
    ++call_count;
  }));
  EXPECT_EQ(call_count, 1);
}

TEST(WorkerTest, CancellationWaitsForTheRunningFunction) {
  const auto runtime = Unwrap(UringRuntime::Create());
  bool has_started = false;
  bool has_returned = false;
  const auto run_until_stopped = [&](const std::stop_token& stop) {
    runtime->Post([&] { has_started = true; });
    while (!stop.stop_requested()) std::this_thread::yield();
    has_returned = true;
  };
  {
    const SpawnedTask task(*runtime, runtime->RunOnWorker(run_until_stopped));
    runtime->RunUntil([&] { return has_started; });
  }
  EXPECT_TRUE(has_returned);
}

TEST_P(TaskTest, FirstErrorStopsConcurrentCalls) {
  size_t call_count = 0;
  const auto fail_third_call = [&](size_t index) -> Task<Status> {
    ++call_count;
    co_await runtime().Sleep(index == 2 ? 1ms : 1h);
    co_return MakeError(ErrorCode::kIo, "call {}", index);
  };
  EXPECT_EQ(RunTask(RunConcurrently(runtime(), 100, 4, fail_third_call)).error().message, "call 2");
  EXPECT_EQ(call_count, 4);
}

INSTANTIATE_TEST_SUITE_P(, TaskTest, kAllRuntimes, testing::PrintToStringParamName());

}  // namespace
}  // namespace pinkv
