#include <gtest/gtest.h>

#include "unit/storage/store/store_fixture.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

constexpr size_t kWriterCount = 64;

// Closed-loop writers on a disk whose latency makes checkpoints much slower than the log.
class WriteThrottleTest : public testing::Test, public StoreFixture {
 protected:
  using Write = std::function<Task<Result<TransactionOutcome>>(std::string name)>;

  WriteThrottleTest() : StoreFixture(1, MakeOptions()) {
    machine().disk().options().min_latency = machine().disk().options().max_latency = 5ms;
  }

  static StoreOptions MakeOptions() {
    StoreOptions options = MakeTestStoreOptions();
    options.segment_size_bytes = 4 * kMiB;
    options.memory_budget_bytes = 64 * kMiB;
    return options;
  }

  Task<> WriteRepeatedly(size_t index, int batch_size, Write write) {
    for (uint64_t& count = write_counts_[index]; !is_stopping_;) {
      const MonotonicTime start_time = machine().Now();
      co_await store().throttle().Admit();
      for (int batch_index = 0; batch_index < batch_size; ++batch_index) {
        EXPECT_TRUE(co_await write(fmt::format("{}:{}", index, ++count)));
      }
      EXPECT_TRUE(co_await WaitUntilApplied(store().GetPendingEnd()));
      max_wait_ = std::max(max_wait_, machine().Now() - start_time);
    }
    ++finished_count_;
  }

  void RunWriters(Duration duration, int batch_size, const Write& write) {
    for (size_t index = 0; index < kWriterCount; ++index) {
      scope().Spawn(WriteRepeatedly(index, batch_size, write));
    }
    simulation().RunFor(duration);
    is_stopping_ = true;
    simulation().RunFor(20s);
  }

  void ExpectEvenProgress() {
    EXPECT_EQ(finished_count_, kWriterCount);
    EXPECT_LT(max_wait_ / 1ms, 500);
    const auto [min_count, max_count] = std::ranges::minmax(write_counts_);
    EXPECT_GT(min_count, max_count * 3 / 4);
  }

  void TearDown() override { Close(); }

  std::array<uint64_t, kWriterCount> write_counts_{};
  Duration max_wait_{};
  size_t finished_count_ = 0;
  bool is_stopping_ = false;
};

TEST_F(WriteThrottleTest, WritersThatOutrunCheckpointsSlowDownEvenly) {
  RunWriters(8s, 2, [this](std::string name) {
    return SetString(store(), std::move(name), std::string(8 * kKiB, 'v'));
  });
  ExpectEvenProgress();
  EXPECT_GE(store().GetStatistics().checkpoint_count, 3);
  EXPECT_GT(simulation().probe_counts().at("store.writes_paced"), 0);
}

TEST_F(WriteThrottleTest, BacklogThatExceedsItsLimitDuringACheckpointStartsTheNextOne) {
  const std::string value(2 * kMiB, 'v');
  for (int index = 0; !store().IsOverloaded(); ++index) {
    ASSERT_LT(index, 1000);
    RunOrDie(SetString(store(), fmt::to_string(index), value));
    RunOrDie(WaitUntilApplied(store().GetPendingEnd()));
  }
  EXPECT_TRUE(simulation().RunUntil([&] { return !store().IsOverloaded(); }, 20s));
}

TEST_F(WriteThrottleTest, WritersThatOutrunMemtableFlushesSlowDownEvenly) {
  store().SetMemoryBudget(32 * kMiB);
  RunWriters(6s, 16, [this](const std::string& name) {
    return IncrementScore(store(), name.substr(0, name.find(':')), name + std::string(200, 'm'));
  });
  ExpectEvenProgress();
  EXPECT_GT(simulation().probe_counts().at("store.writes_paced"), 0);
}

}  // namespace
}  // namespace pinkv
