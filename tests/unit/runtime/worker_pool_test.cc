#include "runtime/async/worker_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include "runtime/async/combinators.h"
#include "runtime/uring/uring_runtime.h"

namespace pinkv {
namespace {

// Makes pthread_create fail as at a task limit, which does not bind root.
class ThreadCreationFailure {
 public:
  ThreadCreationFailure() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &stack_size_);
    SetStackSize(size_t{1} << 60);
  }
  ~ThreadCreationFailure() {
    SetStackSize(stack_size_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void SetStackSize(size_t size) {
    pthread_attr_setstacksize(&attributes_, size);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  size_t stack_size_ = 0;
};

TEST(WorkerPoolTest, RunsEveryJobWhenNoThreadCanStart) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "the sanitizers intercept pthread_create";
#endif
  const auto runtime = UringRuntime::Create().value();
  WorkerPool started_pool(*runtime, 8);
  WorkerPool empty_pool(*runtime, 8);
  ASSERT_TRUE(runtime->RunTask(started_pool.RunBlocking([] { return true; })));
  ASSERT_TRUE(JobQueue::StartFallbackThread());
  const ThreadCreationFailure failure;
  for (WorkerPool* pool : {&started_pool, &empty_pool}) {
    std::atomic<size_t> run_count = 0;
    const auto run_job = [&](size_t /*index*/) -> Task<Status> {
      co_await pool->RunComputation([&](const std::stop_token&) { ++run_count; });
      co_return {};
    };
    EXPECT_TRUE(runtime->RunTask(RunConcurrently(*runtime, 100, 100, run_job)));
    EXPECT_EQ(run_count, 100);
  }
}

}  // namespace
}  // namespace pinkv
