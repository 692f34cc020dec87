#include "runtime/uring/loop_balancer.h"

#include <gmock/gmock.h>

#include <set>

namespace pinkv {
namespace {

using testing::ElementsAre;

// Threads whose loops have a given demand. A saturated thread serves each in proportion.
class BalancedThreads {
 public:
  BalancedThreads(size_t loop_count, size_t thread_count)
      : balancer_(loop_count, thread_count), thread_count_(thread_count), threads_(loop_count) {}

  // Returns the number of moves.
  size_t RunFor(Duration duration, const std::vector<double>& demands) {
    size_t move_count = 0;
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += LoopBalancer::kWindowDuration;
      const std::vector<size_t> window_threads = threads_;
      for (size_t thread = 0; thread < thread_count_; ++thread) {
        const auto samples = ListSamples(thread, window_threads, demands);
        for (const auto& move :
             balancer_.BalanceThread(thread, now_, LoopBalancer::kWindowDuration, samples)) {
          EXPECT_EQ(std::exchange(threads_[move.loop_index], move.thread_index), thread);
          ++move_count;
        }
      }
    }
    return move_count;
  }

  size_t CountUsedThreads() const { return std::set(threads_.begin(), threads_.end()).size(); }
  // For each loop, the number of loops on its thread.
  std::vector<size_t> ListGroupSizes() const {
    std::vector<size_t> sizes;
    sizes.reserve(threads_.size());
    for (const size_t thread : threads_) sizes.push_back(std::ranges::count(threads_, thread));
    return sizes;
  }
  size_t GetThread(size_t loop_index) const { return threads_[loop_index]; }

 private:
  static std::vector<LoopBalancer::Sample> ListSamples(size_t thread,
                                                       const std::vector<size_t>& threads,
                                                       const std::vector<double>& demands) {
    std::vector<LoopBalancer::Sample> samples;
    double total_demand = 0;
    for (size_t loop = 0; loop < threads.size(); ++loop) {
      if (threads[loop] != thread) continue;
      samples.push_back({loop, demands[loop]});
      total_demand += demands[loop];
    }
    for (LoopBalancer::Sample& sample : samples) sample.load /= std::max(1.0, total_demand);
    return samples;
  }

  LoopBalancer balancer_;
  size_t thread_count_;
  std::vector<size_t> threads_;
  MonotonicTime now_;
};

TEST(LoopBalancerTest, LightLoopsStayOnOneThread) {
  BalancedThreads threads(5, 4);
  EXPECT_EQ(threads.RunFor(60s, {0.01, 0.2, 0.2, 0.05, 0.05}), 0);
}

TEST(LoopBalancerTest, HotLoopGetsItsOwnThreadUntilItCoolsDown) {
  BalancedThreads threads(4, 4);
  threads.RunFor(1s, {0, 0.2, 0.05, 0.05});
  threads.RunFor(2 * LoopBalancer::kWindowDuration, {0, 1, 0.05, 0.05});
  EXPECT_THAT(threads.ListGroupSizes(), ElementsAre(3, 1, 3, 3));
  EXPECT_EQ(threads.RunFor(60s, {0, 1, 0.05, 0.05}), 0);

  threads.RunFor(2s, {0, 0.2, 0.05, 0.05});
  EXPECT_EQ(threads.CountUsedThreads(), 1);
}

TEST(LoopBalancerTest, SaturatingLoopsSpreadOverAllThreadsInAFewWindows) {
  BalancedThreads threads(32, 32);
  const std::vector<double> demands(32, 1.0);
  threads.RunFor(10 * LoopBalancer::kWindowDuration, demands);
  EXPECT_EQ(threads.CountUsedThreads(), 32);
  EXPECT_EQ(threads.RunFor(60s, demands), 0);

  threads.RunFor(5s, std::vector<double>(32, 0.01));
  EXPECT_EQ(threads.CountUsedThreads(), 1);
}

TEST(LoopBalancerTest, TwoBusyLoopsDoNotShareOneOfTwoThreads) {
  BalancedThreads threads(5, 2);
  threads.RunFor(5s, {0.01, 0.5, 0.5, 0.1, 0.1});
  EXPECT_NE(threads.GetThread(1), threads.GetThread(2));
  // A failover makes other copies the busy ones.
  for (const std::vector<double>& demands : std::vector<std::vector<double>>{
           {0.01, 0.5, 0.1, 0.5, 0.1}, {0.01, 0.5, 0.1, 0.1, 0.5}, {0.01, 0.1, 0.1, 0.5, 0.5}}) {
    threads.RunFor(1s, demands);
    std::set<size_t> busy_threads;
    for (size_t loop = 0; loop < demands.size(); ++loop) {
      if (demands[loop] == 0.5) busy_threads.insert(threads.GetThread(loop));
    }
    EXPECT_EQ(busy_threads.size(), 2);
  }
}

TEST(LoopBalancerTest, OverloadedThreadsDoNotExchangeLoops) {
  BalancedThreads threads(5, 2);
  const std::vector<double> demands(5, 1.0);
  threads.RunFor(2s, demands);
  EXPECT_EQ(threads.CountUsedThreads(), 2);
  EXPECT_EQ(threads.RunFor(60s, demands), 0);
}

TEST(LoopBalancerTest, PackingThatFailsIsRetriedRarely) {
  BalancedThreads threads(2, 2);
  threads.RunFor(120s, {0.4, 0.4});
  EXPECT_LE(threads.RunFor(120s, {0.4, 0.4}), 8);
}

}  // namespace
}  // namespace pinkv
