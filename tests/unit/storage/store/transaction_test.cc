#include <gtest/gtest.h>

#include <set>

#include "storage/range/range_index.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

class TransactionTest : public testing::Test, public StorePair {
 protected:
  Store& store() { return primary().store(); }
  LogAddress SetValue(const std::string& name, const std::string& value,
                      UnixMillis expiry = kNoExpiry) {
    return primary().RunOrDie(SetString(store(), name, value, expiry)).required_address;
  }
  UnixMillis GetTime() { return primary().machine().GetUnixTime(); }

  // The address that a reply about `name` has to wait for.
  LogAddress GetRequiredAddress(const std::string& name) {
    KeyTransaction reader(store(), name, TransactionMode::kReadOnly);
    PINKV_CHECK(reader->TryBegin());
    const std::optional<KeyInfo> info = reader->Find(reader.key);
    if (info && info->collection != CollectionId{}) reader->OpenCollection(info->collection);
    return reader->Commit()->required_address;
  }

  static void AddKey(KeyWatch& watch, Store& store, std::string_view name) {
    EXPECT_TRUE(watch.Add(ComputeSlot(name), PrepareKey(store, ComputeSlot(name), name)));
  }
  static bool IsModified(Store& store, const KeyWatch& watch) {
    KeyTransaction reader(store, "any key");
    PINKV_CHECK(reader->TryBegin());
    return reader->IsModified(watch);
  }
};

TEST_F(TransactionTest, OnlyReadsOfUncommittedStateWait) {
  SetValue("committed", "1");
  ReplicateAndApply();
  const LogAddress string_address = SetValue("pending", "2");
  EXPECT_GT(string_address, store().applied().address);
  EXPECT_EQ(GetString(primary(), "pending"), "2");
  EXPECT_EQ(GetRequiredAddress("pending"), string_address);
  EXPECT_EQ(GetRequiredAddress("committed"), store().applied().address);
  EXPECT_EQ(GetRequiredAddress("absent"), store().applied().address);

  ShipBatches();
  simulation().RunFor(10ms);
  EXPECT_EQ(GetString(replica(), "pending"), std::nullopt);
}

TEST_F(TransactionTest, ReadsOfStagedMembersWait) {
  primary().RunOrDie(IncrementScore(store(), "board", "member"));
  ReplicateAndApply();
  EXPECT_EQ(GetRequiredAddress("board"), store().applied().address);
  const auto outcome = primary().RunOrDie(IncrementScore(store(), "board", "member"));
  EXPECT_EQ(GetRequiredAddress("board"), outcome.required_address);
}

TEST_F(TransactionTest, OwnValueMayBePassedToPut) {
  const std::string value(10 * kKiB, 'v');
  KeyTransaction writer(store(), "key");
  ASSERT_TRUE(writer->TryBegin());
  writer->Put(writer.key, {}, value);
  for (int count = 0; count < 40; ++count)
    writer->Put(writer.key, {}, *writer->ReadCachedValue(writer.key));
  ASSERT_TRUE(writer->Commit());
  EXPECT_EQ(GetString(primary(), "key"), value);
}

TEST_F(TransactionTest, OversizedTransactionHasNoEffect) {
  const std::string value(kMaxValueBytes, 'v');
  KeyTransaction writer(store(), "key");
  ASSERT_TRUE(writer->TryBegin());
  while (writer->CheckCanCommit()) writer->Put(writer.key, {}, value);
  EXPECT_EQ(GetErrorCode(writer->Commit()), ErrorCode::kLimitExceeded);
  EXPECT_EQ(GetString(primary(), "key"), std::nullopt);
}

TEST_F(TransactionTest, ReadersShareLocksAndWaitersKeepArrivalOrder) {
  KeyTransaction first_reader(store(), "key", TransactionMode::kReadOnly);
  KeyTransaction second_reader(store(), "key", TransactionMode::kReadOnly);
  ASSERT_TRUE(first_reader->TryBegin());
  ASSERT_TRUE(second_reader->TryBegin());
  EXPECT_TRUE(KeyTransaction(store(), "other")->TryBegin());

  SpawnedTask first_write(primary().machine(), SetString(store(), "key", "1"));
  SpawnedTask read(primary().machine(), ReadKey(store(), "key"));
  {
    const SpawnedTask cancelled_write(primary().machine(), SetString(store(), "key", "cancelled"));
    simulation().RunFor(1ms);
  }
  SpawnedTask second_write(primary().machine(), IncrementCounter(store(), "key"));
  ASSERT_TRUE(first_reader->Commit());
  simulation().RunFor(1ms);
  EXPECT_FALSE(first_write.is_finished() || read.is_finished());
  ASSERT_TRUE(second_reader->Commit());
  simulation().RunFor(1ms);
  ASSERT_TRUE(second_write.is_finished());
  EXPECT_EQ((*read.TakeResult())->value, "1");
  EXPECT_EQ(GetString(primary(), "key"), "2");
}

TEST_F(TransactionTest, HoldDelaysNewTransactionsUntilTheSlotIsGone) {
  const SlotSet slots(ComputeSlot("{a}"));
  KeyTransaction running(store(), "{a}running");
  ASSERT_TRUE(running->TryBegin());
  store().PauseSlots(slots);
  SpawnedTask drained(primary().machine(), store().WaitForTransactions(slots));
  SpawnedTask held(primary().machine(), SetString(store(), "{a}held", "1"));
  SetValue("{b}other", "1");
  EXPECT_FALSE(drained.is_finished());
  running->Put(running.key, {}, "1");
  ASSERT_TRUE(running->Commit());
  simulation().RunFor(1ms);
  EXPECT_TRUE(drained.is_finished());

  store().AppendShardChange({.owned_slots = ~slots});
  store().ReleaseSlots(slots);
  simulation().RunFor(10ms);
  EXPECT_FALSE(held.is_finished());
  ReplicateAndApply();
  ASSERT_TRUE(held.is_finished());
  EXPECT_EQ(GetErrorCode(held.TakeResult()), ErrorCode::kUnavailable);
}

TEST_F(TransactionTest, RoleChangeAbortsSuspendedTransactions) {
  primary().RunOrDie(IncrementScore(store(), "board", "lost"));
  KeyTransaction writer(store(), "board");
  KeyTransaction reader(replica().store(), "board", TransactionMode::kReadOnly);
  ASSERT_TRUE(writer->TryBegin() && reader->TryBegin());
  writer->WriteScore(writer->Find(writer.key)->collection, "staged", std::nullopt, 1);
  SwapRoles();
  StartEpoch();
  writer->Put(writer.key, {}, "late");
  EXPECT_EQ(GetErrorCode(writer->Commit()), ErrorCode::kUnavailable);
  EXPECT_EQ(GetErrorCode(reader->Commit()), ErrorCode::kUnavailable);
  ReplicateAndApply();
  EXPECT_EQ(GetString(replica(), "board"), std::nullopt);
}

TEST_F(TransactionTest, WriteOnReplicaFails) {
  Store& replica_store = replica().store();
  EXPECT_EQ(GetErrorCode(replica().Run(IncrementScore(replica_store, "key", "member"))),
            ErrorCode::kUnavailable);
  EXPECT_EQ(GetString(replica(), "key"), std::nullopt);
  EXPECT_EQ(replica_store.log().end(), store().log().end());
}

TEST_F(TransactionTest, ReplicaDelaysOnlyBatchesThatConflictWithAReader) {
  primary().RunOrDie(IncrementScore(store(), "board", "member"));
  ReplicateAndApply();
  Store& replica_store = replica().store();
  KeyTransaction reader(replica_store, "board", TransactionMode::kReadOnly);
  ASSERT_TRUE(reader->TryBegin());

  const LogAddress unrelated = SetValue("{board}other", "1");
  Replicate();
  primary().RunOrDie(IncrementScore(store(), "board", "member"));
  Replicate();
  simulation().RunFor(10ms);
  EXPECT_EQ(replica_store.applied().address, unrelated);
  EXPECT_FALSE(KeyTransaction(replica_store, "board", TransactionMode::kReadOnly)->TryBegin());
  EXPECT_EQ(replica().RunOrDie(ReadContent(reader.transaction, reader.key))->scores["member"], 1);
  EXPECT_TRUE(reader->Commit());
  EXPECT_EQ(replica().RunOrDie(ReadKey(replica_store, "board"))->scores["member"], 2);
}

TEST_F(TransactionTest, ExpiryIsReportedOnlyWithACommittedTime) {
  const UnixMillis expiry = GetTime() + 60'000;
  SetValue("key", "1", expiry);
  ReplicateAndApply();
  primary().machine().JumpWallClock(1h);
  replica().machine().JumpWallClock(1h);
  EXPECT_GT(GetRequiredAddress("key"), store().applied().address);
  EXPECT_EQ(GetString(replica(), "key"), "1");
  ReplicateAndApply();
  EXPECT_EQ(GetString(replica(), "key"), std::nullopt);

  replica().machine().JumpWallClock(-2h);
  SwapRoles();
  StartEpoch();
  store().RefreshLoggedTime();
  ReplicateAndApply();
  ASSERT_LT(store().logged_time(), expiry);
  EXPECT_EQ(GetString(primary(), "key"), std::nullopt);
  EXPECT_EQ(GetString(replica(), "key"), std::nullopt);
}

TEST_F(TransactionTest, SuspendedWriterCommitsBeforeItsKeyExpires) {
  SetValue("key", "1", GetTime() + 2000);
  KeyTransaction writer(store(), "key");
  ASSERT_TRUE(writer->TryBegin());
  simulation().RunFor(1s);
  SetValue("other", "1");
  writer->SetExpiry(writer.key, kNoExpiry);
  ASSERT_TRUE(writer->Commit());
  simulation().RunFor(2s);
  ReplicateAndApply();
  EXPECT_EQ(GetString(primary(), "key"), "1");
}

TEST_F(TransactionTest, SuspendedWriterDoesNotDelayTheTimeOfOtherKeys) {
  SetValue("key", "1", GetTime() + 100);
  SetValue("other", "1", GetTime() + 200);
  KeyTransaction writer(store(), "key");
  ASSERT_TRUE(writer->TryBegin());
  simulation().RunFor(1s);
  KeyTransaction other(store(), "other");
  ASSERT_TRUE(other->TryBegin());
  EXPECT_EQ(other->now(), GetTime());
  EXPECT_FALSE(other->Find(other.key));
}

TEST_F(TransactionTest, LoggedTimeIsRefreshedOnlyIfKeysCanExpire) {
  simulation().RunFor(1s);
  EXPECT_EQ(store().RefreshLoggedTime(), store().applied().address);
  SetValue("key", "1", GetTime() + 60'000);
  ReplicateAndApply();
  simulation().RunFor(1s);
  const UnixMillis time = GetTime();
  EXPECT_GT(store().RefreshLoggedTime(), store().applied().address);
  ReplicateAndApply();
  EXPECT_EQ(replica().store().logged_time(), time);
}

TEST_F(TransactionTest, LoggedTimeIsRefreshedIfTheOnlyExpiringKeyIsUncommitted) {
  SetValue("key", "1", GetTime() + 100);
  simulation().RunFor(1s);
  const UnixMillis time = GetTime();
  const LogAddress write_end = store().GetPendingEnd();
  EXPECT_GT(store().RefreshLoggedTime(), write_end);
  ReplicateAndApply();
  EXPECT_GE(replica().store().logged_time(), time);
}

TEST_F(TransactionTest, WriteThatWasSuspendedDuringARefreshLogsItsTime) {
  const UnixMillis expiry = GetTime() + 100;
  {
    KeyTransaction writer(store(), "key");
    ASSERT_TRUE(writer->TryBegin());
    simulation().RunFor(1s);
    EXPECT_EQ(store().RefreshLoggedTime(), store().applied().address);
    writer->Put(writer.key, {.expiry = expiry}, "1");
    ASSERT_TRUE(writer->Commit());
  }
  ReplicateAndApply();
  EXPECT_GT(replica().store().logged_time(), expiry);
}

TEST_F(TransactionTest, ActiveExpirySkipsHeldSlotsAndUncommittedExtensions) {
  const UnixMillis expiry = GetTime() + 100;
  for (const char* name : {"due", "held", "extended"}) SetValue(name, "1", expiry);
  ReplicateAndApply();
  const SlotSet held_slots(ComputeSlot("held"));
  store().PauseSlots(held_slots);
  SetValue("extended", "2");
  simulation().RunFor(2s);
  ReplicateAndApply();
  EXPECT_EQ(replica().store().CountKeys(ComputeSlot("due")), 0);
  EXPECT_EQ(replica().store().CountKeys(ComputeSlot("held")), 1);
  EXPECT_EQ(GetString(replica(), "extended"), "2");
  store().ReleaseSlots(held_slots);
  simulation().RunFor(2s);
  ReplicateAndApply();
  EXPECT_EQ(replica().store().GetStatistics().key_count, 1);
}

TEST_F(TransactionTest, WatchDetectsMemberWritesOnBothCopies) {
  primary().RunOrDie(IncrementScore(store(), "board", "member"));
  KeyWatch primary_watch(store());
  AddKey(primary_watch, store(), "board");
  ReplicateAndApply();
  KeyWatch replica_watch(replica().store());
  AddKey(replica_watch, replica().store(), "board");
  SetValue("{board}other", "1");
  ReplicateAndApply();
  EXPECT_FALSE(IsModified(store(), primary_watch) || IsModified(replica().store(), replica_watch));

  primary().RunOrDie(IncrementScore(store(), "board", "member"));
  EXPECT_TRUE(IsModified(store(), primary_watch));
  ReplicateAndApply();
  EXPECT_TRUE(IsModified(replica().store(), replica_watch));
}

TEST_F(TransactionTest, WatchDetectsEveryOtherKindOfChange) {
  const std::map<std::string, std::function<void()>> changes = {
      {"same value", [&] { SetValue("key", "1"); }},
      {"expiry", [&] { simulation().RunFor(1s); }},
      {"flush", [&] { primary().RunOrDie(store().DeleteAllKeys()); }},
      {"role", [&] {
         store().StopWriting();
         StartEpoch();
       }}};
  for (const auto& [description, change] : changes) {
    SetValue("key", "1", GetTime() + 500);
    ReplicateAndApply();
    KeyWatch watch(store());
    AddKey(watch, store(), "key");
    EXPECT_FALSE(IsModified(store(), watch)) << description;
    change();
    ReplicateAndApply();
    EXPECT_TRUE(IsModified(store(), watch)) << description;
  }
}

// An EXEC on another slot would follow the handoff in the log, and so the new owner's writes.
TEST_F(TransactionTest, WatchDetectsAnUnappliedHandoff) {
  KeyWatch moved_watch(store());
  KeyWatch other_watch(store());
  AddKey(moved_watch, store(), "guard");
  AddKey(other_watch, store(), "counter");
  store().AppendShardChange({.owned_slots = ~SlotSet(ComputeSlot("guard"))});
  KeyTransaction writer(store(), "counter");
  ASSERT_TRUE(writer->TryBegin());
  EXPECT_TRUE(writer->IsModified(moved_watch));
  EXPECT_FALSE(writer->IsModified(other_watch));
}

TEST_F(TransactionTest, DeleteAllKeysIsOrderedWithUncommittedWrites) {
  SetValue("counter", "41");
  SetValue("earlier", "1");
  primary().RunOrDie(store().DeleteAllKeys());
  const SpawnedTask increment(primary().machine(), IncrementCounter(store(), "counter"));
  ReplicateAndApply();
  ASSERT_TRUE(increment.is_finished());
  ReplicateAndApply();
  EXPECT_EQ(GetString(replica(), "counter"), "1");
  EXPECT_EQ(replica().store().GetStatistics().key_count, 1);
}

TEST_F(TransactionTest, ScanCursorWorksAcrossCopies) {
  std::multiset<std::string> expected_names;
  for (int index = 0; index < 600; ++index) {
    SetValue(*expected_names.insert(fmt::format("{{{}}}{}", index % 7, index)),
             std::string(2000, 'v'));
  }
  ReplicateAndApply();
  std::multiset<std::string> names;
  uint64_t cursor = 0;
  int page_count = 0;
  do {
    SimulatedStore& copy = ++page_count % 2 == 0 ? primary() : replica();
    const ScanPage page = copy.RunOrDie(ScanKeys(copy.store(), SlotSet::All(), cursor, 25));
    for (const ScannedKey& key : page.keys) names.insert(key.name);
    cursor = page.next_cursor;
  } while (cursor != 0);
  EXPECT_EQ(names, expected_names);
  EXPECT_GT(page_count, 7);
}

}  // namespace
}  // namespace pinkv
