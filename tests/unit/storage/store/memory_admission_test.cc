// The memory of memtables, write sets and block reads under concurrent transactions.
#include <gmock/gmock.h>

#include "storage/range/range_index.h"
#include "storage/store/uncommitted_member_limiter.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

class MemoryAdmissionTest : public testing::Test, public StoreFixture {
 protected:
  MemoryAdmissionTest() : StoreFixture(1, MakeOptions()) {}

  // A checkpoint would rotate the memtable too, so the segments are large.
  static StoreOptions MakeOptions() {
    StoreOptions options = MakeTestStoreOptions();
    options.segment_size_bytes = 64 * kMiB;
    options.memory_budget_bytes = 32 * kMiB;
    return options;
  }

  void TearDown() override { Close(); }

  // Holds 5,000 staged members for 10 ms in each transaction.
  Task<> AddMembersRepeatedly(int writer_index) {
    co_await machine().Sleep(writer_index * 3ms);
    for (int round = 0; round < 20; ++round) {
      co_await store().throttle().Admit();
      KeyTransaction writer(store(), fmt::format("{}:{}", writer_index, round));
      EXPECT_TRUE(co_await writer->Begin());
      const CollectionId collection = writer->CreateCollection();
      for (int index = 0; index < 5000; ++index) {
        writer->WriteScore(collection, fmt::to_string(index), std::nullopt, index);
      }
      writer->Put(writer.key, {ValueType::kSortedSet, kNoExpiry, collection}, {});
      peak_memtable_bytes_ =
          std::max(peak_memtable_bytes_, writer->range_index().GetStatistics().memtable_bytes);
      co_await machine().Sleep(10ms);
      EXPECT_TRUE(writer->Commit());
    }
    ++finished_count_;
  }

  Task<> WriteUnderRateLimit() {
    const std::string value(4 * kKiB, 'v');
    while (true) {
      store().throttle().LimitWriteRate(256 * kKiB);
      co_await store().throttle().Admit();
      if (finished_count_ > 0) break;
      KeyTransaction writer(store(), "string");
      EXPECT_TRUE(co_await writer->Begin());
      writer->Put(writer.key, {}, value);
      EXPECT_TRUE(writer->Commit());
    }
    ++finished_count_;
  }

  // Logs about 1 MiB.
  Task<> SpillCollection() {
    KeyTransaction writer(store(), "hash");
    EXPECT_TRUE(co_await writer->Begin());
    const CollectionId collection = writer->CreateCollection();
    const std::string value(kKiB, 'v');
    for (int index = 0; index < 1024; ++index) {
      writer->WriteField(collection, fmt::to_string(index), /*existed=*/false, value);
      if (!writer->IsSpillDue(collection)) continue;
      EXPECT_TRUE(co_await writer->SpillNewCollection(collection));
    }
    ++finished_count_;
  }

  Task<> ReadLargeField(CollectionId collection) {
    KeyTransaction reader(store(), "hash", TransactionMode::kReadOnly);
    EXPECT_TRUE(co_await reader->Begin());
    const auto value =
        co_await reader->range_index().GetField(reader->OpenCollection(collection), "field");
    EXPECT_EQ(value.value().value().size(), 2 * kMiB);
    ++finished_count_;
  }

  uint64_t peak_memtable_bytes_ = 0;
  int finished_count_ = 0;
};

TEST_F(MemoryAdmissionTest, OverlappingMemberWritesLetTheMemtableRotate) {
  for (int index = 0; index < 4; ++index) scope().Spawn(AddMembersRepeatedly(index));
  ASSERT_TRUE(simulation().RunUntil([&] { return finished_count_ == 4; }, 600s));
  EXPECT_LT(peak_memtable_bytes_, 16 * kMiB);
}

TEST_F(MemoryAdmissionTest, WritersProceedWhileATransactionKeepsItsStagedMembers) {
  KeyTransaction holder(store(), "holder");
  ASSERT_TRUE(holder->TryBegin());
  const CollectionId collection = holder->CreateCollection();
  for (int index = 0; index < 20'000; ++index) {
    holder->WriteField(collection, fmt::to_string(index), /*existed=*/false, "value");
  }
  holder->Put(holder.key, {ValueType::kHash, kNoExpiry, collection}, {});
  for (int index = 0; index < 4; ++index) scope().Spawn(AddMembersRepeatedly(index));
  EXPECT_TRUE(simulation().RunUntil([&] { return finished_count_ == 4; }, 10s));
  EXPECT_LT(peak_memtable_bytes_, 24 * kMiB);
  const auto read_field = [&]() -> Task<Result<std::optional<std::string>>> {
    co_return co_await holder->range_index().GetField(holder->OpenCollection(collection), "19999");
  };
  EXPECT_EQ(simulation().RunTask(machine(), read_field()).value(), "value");
  EXPECT_TRUE(holder->Commit());
  ASSERT_TRUE(simulation().RunUntil([&] { return finished_count_ == 4; }, 600s));
}

TEST_F(MemoryAdmissionTest, WritersProceedBesideSeveralLargeTransactions) {
  KeyTransaction first(store(), "first");
  KeyTransaction second(store(), "second");
  for (KeyTransaction* holder : {&first, &second}) {
    Transaction& transaction = holder->transaction;
    ASSERT_TRUE(transaction.TryBegin());
    const CollectionId collection = transaction.CreateCollection();
    for (int index = 0; index < 80'000; ++index) {
      transaction.WriteField(collection, fmt::to_string(index), /*existed=*/false, "value");
    }
    transaction.Put(holder->key, {ValueType::kHash, kNoExpiry, collection}, {});
  }
  for (int index = 0; index < 4; ++index) scope().Spawn(AddMembersRepeatedly(index));
  // Counts the steps of rotations that another task could interrupt.
  int step_count = 0;
  bool is_marker_pending = false;
  const auto run_marker = [&](Runtime& runtime) -> Task<> {
    co_await runtime.Yield();
    is_marker_pending = false;
    ++step_count;
  };
  simulation().SetProbeObserver([&](SimulatedMachine& machine, std::string_view name) {
    if (name == "range.rotation_step" && !std::exchange(is_marker_pending, true)) {
      scope().Spawn(run_marker(machine));
    }
  });
  EXPECT_TRUE(simulation().RunUntil([&] { return finished_count_ == 4; }, 10s));
  simulation().SetProbeObserver(nullptr);
  simulation().RunFor(1ms);
  EXPECT_GT(step_count, 100);
  EXPECT_LT(peak_memtable_bytes_, 64 * kMiB);
  EXPECT_TRUE(first->Commit());
  ASSERT_TRUE(simulation().RunUntil([&] { return finished_count_ == 4; }, 60s));
  EXPECT_TRUE(second->Commit());
}

TEST_F(MemoryAdmissionTest, StagedMembersThatDoNotFitTwiceDelayOnlyMemberWrites) {
  KeyTransaction holder(store(), "holder");
  ASSERT_TRUE(holder->TryBegin());
  const CollectionId collection = holder->CreateCollection();
  const std::string value(kKiB, 'v');
  for (int index = 0; index < 50'000; ++index) {
    holder->WriteField(collection, fmt::to_string(index), /*existed=*/false, value);
  }
  holder->Put(holder.key, {ValueType::kHash, kNoExpiry, collection}, {});
  scope().Spawn(AddMembersRepeatedly(0));
  simulation().RunFor(5s);
  EXPECT_LT(peak_memtable_bytes_, 80 * kMiB);
  EXPECT_TRUE(store().throttle().AreMemberWritesDelayed());
  EXPECT_FALSE(store().throttle().IsAdmissionDelayed());
  EXPECT_TRUE(holder->Commit());
  ASSERT_TRUE(simulation().RunUntil([&] { return finished_count_ == 1; }, 60s));
}

TEST_F(MemoryAdmissionTest, StagingPermitsFollowArrivalOrderWithinASizeClass) {
  constexpr uint64_t kLargeBytes = 32 * kMiB;
  UncommittedMemberLimiter limiter(machine(), store());
  StagingReservation holder(&limiter);
  ASSERT_TRUE(holder.TryResize(kLargeBytes));
  std::vector<int> order;
  const auto acquire = [&](int index, uint64_t size_bytes) -> Task<> {
    StagingReservation reservation(&limiter);
    co_await reservation.Acquire(size_bytes);
    order.push_back(index);
  };
  TaskScope cancelled_scope(machine());
  cancelled_scope.Spawn(acquire(0, kLargeBytes));
  for (const int index : {1, 2}) scope().Spawn(acquire(index, kLargeBytes));
  scope().Spawn(acquire(3, 2 * kMiB));
  simulation().RunFor(1s);
  EXPECT_THAT(order, testing::ElementsAre(3));
  // The first waiter gets the permit, but never resumes.
  holder.Release();
  cancelled_scope.CancelAll();
  simulation().RunFor(1s);
  EXPECT_THAT(order, testing::ElementsAre(3, 1, 2));
}

TEST_F(MemoryAdmissionTest, SpillsGetHalfOfALimitedWriteRate) {
  for (int index = 0; index < 50; ++index) scope().Spawn(WriteUnderRateLimit());
  simulation().RunFor(1s);
  scope().Spawn(SpillCollection());
  simulation().RunFor(3s);
  EXPECT_EQ(finished_count_, 0);
  EXPECT_TRUE(simulation().RunUntil([&] { return finished_count_ > 0; }, 7s));
  ASSERT_TRUE(simulation().RunUntil([&] { return finished_count_ == 51; }, 60s));
}

TEST_F(MemoryAdmissionTest, BookkeepingDoesNotRefuseALoneTransaction) {
  constexpr size_t kValueBytes = 32 * kKiB;
  MemoryQuota quota(kMaxTransactionBytes);
  KeyTransaction writer(store(), "key");
  writer->ChargeWritesTo(quota);
  ASSERT_TRUE(writer->TryBegin());
  const std::string value(kValueBytes, 'v');
  for (size_t index = 0; index < kMaxTransactionBytes / (kValueBytes + 32); ++index) {
    writer->Put(writer.key, {}, value);
  }
  EXPECT_TRUE(writer->CheckCanCommit());
  EXPECT_GT(quota.used_bytes(), quota.limit_bytes());
}

TEST_F(MemoryAdmissionTest, RunningTransactionsShareTheWriteMemory) {
  MemoryQuota quota(3 * kMiB);
  const std::string value(2 * kMiB, 'v');
  KeyTransaction first(store(), "first");
  KeyTransaction second(store(), "second");
  for (KeyTransaction* writer : {&first, &second}) {
    writer->transaction.ChargeWritesTo(quota);
    ASSERT_TRUE(writer->transaction.TryBegin());
    writer->transaction.Put(writer->key, {}, value);
  }
  EXPECT_TRUE(first->Commit());
  const Result<TransactionOutcome> refusal = second->Commit();
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("running transactions exceed"));
  EXPECT_EQ(quota.used_bytes(), 0);
  EXPECT_EQ(GetString(*this, "second"), std::nullopt);
}

TEST_F(MemoryAdmissionTest, ConcurrentQueriesShareTheReadOfALargeBlock) {
  CollectionId collection;
  {
    KeyTransaction writer(store(), "hash");
    ASSERT_TRUE(writer->TryBegin());
    collection = writer->CreateCollection();
    writer->WriteField(collection, "field", /*existed=*/false, std::string(2 * kMiB, 'v'));
    writer->Put(writer.key, {ValueType::kHash, kNoExpiry, collection}, {});
    ASSERT_TRUE(writer->Commit());
  }
  TakeCheckpoint();
  Restart();
  store().SetMemoryBudget(256 * kMiB);
  const uint64_t initial_bytes = machine().disk().counters().read_bytes;
  for (int index = 0; index < 20; ++index) scope().Spawn(ReadLargeField(collection));
  ASSERT_TRUE(simulation().RunUntil([&] { return finished_count_ == 20; }, 60s));
  EXPECT_LT(machine().disk().counters().read_bytes - initial_bytes, 6 * kMiB);
}

}  // namespace
}  // namespace pinkv
