#include "tools/cli/cpu_pinner.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <set>

#include "runtime/async/job_queue.h"
#include "runtime/async/thread_affinity.h"
#include "runtime/uring/io_offload.h"

namespace pinkv {
namespace {

using CpuIndexes = std::set<int>;

CpuIndexes ListOwnCpus() {
  const cpu_set_t cpus = GetThreadAffinity(pthread_self());
  CpuIndexes indexes;
  for (int index = 0; index < CPU_SETSIZE; ++index) {
    if (CPU_ISSET(index, &cpus)) indexes.insert(index);
  }
  return indexes;
}

// A `thread_id` of 0 is the calling thread.
void SetAffinity(pid_t thread_id, const CpuIndexes& indexes) {
  cpu_set_t cpus{};
  for (const int index : indexes) CPU_SET(index, &cpus);
  ASSERT_EQ(sched_setaffinity(thread_id, sizeof(cpus), &cpus), 0);
}

void UseCpuTime(Duration duration) {
  for (const Duration end = ReadThreadCpuTime() + duration; ReadThreadCpuTime() < end;) {
  }
}

// The pinner's time is simulated, so the load of the machine does not affect its decisions.
class CpuPinnerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (process_cpus.size() < 2 || !std::filesystem::exists("/proc/thread-self/schedstat")) {
      GTEST_SKIP() << "requires two CPUs and /proc/thread-self/schedstat";
    }
  }
  void TearDown() override { SetAffinity(0, process_cpus); }

  void RunOnRegisteredThread(const std::function<void()>& function) {
    std::jthread([&] {
      const CpuPinner::Registration registration(pinner_);
      UpdateAfter(1h);
      function();
    }).join();
  }
  void UpdateAfter(Duration duration) { pinner_.Update(now_ += duration); }
  void RunBusyWindow() {
    UseCpuTime(60ms);
    UpdateAfter(100ms);
  }
  CpuIndexes ListOtherCpus(const CpuIndexes& excluded_cpus) const {
    CpuIndexes cpus = process_cpus;
    for (const int index : excluded_cpus) cpus.erase(index);
    return cpus;
  }

  const CpuIndexes process_cpus = ListOwnCpus();

 private:
  CpuPinner pinner_;
  MonotonicTime now_;
};

TEST_F(CpuPinnerTest, PinsABusyThreadUntilThePinExpires) {
  RunOnRegisteredThread([&] {
    UpdateAfter(100ms);
    EXPECT_EQ(ListOwnCpus(), process_cpus);
    RunBusyWindow();
    EXPECT_EQ(ListOwnCpus().size(), 1);
    UpdateAfter(2s);
    EXPECT_EQ(ListOwnCpus(), process_cpus);
  });
}

TEST_F(CpuPinnerTest, UnpinsAThreadThatSharesItsCpu) {
  RunOnRegisteredThread([&] {
    RunBusyWindow();
    ASSERT_EQ(ListOwnCpus().size(), 1);
    // It inherits the pin.
    const std::jthread competitor([](const std::stop_token& stop) {
      while (!stop.stop_requested()) UseCpuTime(1ms);
    });
    UseCpuTime(100ms);
    UpdateAfter(10ms);
    EXPECT_EQ(ListOwnCpus(), process_cpus);
  });
}

TEST_F(CpuPinnerTest, WorkerDoesNotInheritThePin) {
  RunOnRegisteredThread([&] {
    RunBusyWindow();
    ASSERT_EQ(ListOwnCpus().size(), 1);
    std::promise<CpuIndexes> worker_cpus;
    JobQueue jobs(1);
    jobs.Submit([&] { worker_cpus.set_value(ListOwnCpus()); });
    EXPECT_EQ(worker_cpus.get_future().get(), process_cpus);
  });
}

TEST_F(CpuPinnerTest, FollowsTheAffinityOfTheProcess) {
  RunOnRegisteredThread([&] {
    RunBusyWindow();
    const CpuIndexes remaining_cpus = ListOtherCpus(ListOwnCpus());
    SetAffinity(getpid(), remaining_cpus);
    UpdateAfter(10ms);
    EXPECT_EQ(ListOwnCpus(), remaining_cpus);
  });
}

TEST_F(CpuPinnerTest, KeepsAnAffinityThatWasSetForTheThread) {
  RunOnRegisteredThread([&] {
    RunBusyWindow();
    const CpuIndexes configured_cpus = ListOtherCpus(ListOwnCpus());
    SetAffinity(0, configured_cpus);
    UpdateAfter(2s);
    UpdateAfter(100ms);
    RunBusyWindow();
    EXPECT_EQ(ListOwnCpus(), configured_cpus);
  });
}

TEST_F(CpuPinnerTest, StaysWithinTheAffinityOfTheProcess) {
  const CpuIndexes two_cpus{*process_cpus.begin(), *process_cpus.rbegin()};
  SetAffinity(0, two_cpus);
  RunOnRegisteredThread([&] {
    RunBusyWindow();
    ASSERT_EQ(ListOwnCpus().size(), 1);
    EXPECT_TRUE(two_cpus.contains(*ListOwnCpus().begin()));
    UpdateAfter(2s);
    EXPECT_EQ(ListOwnCpus(), two_cpus);
  });
}

}  // namespace
}  // namespace pinkv
