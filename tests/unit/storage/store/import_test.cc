#include <gtest/gtest.h>

#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

constexpr ImportId kImportId{7};

SlotSet GetMovedSlots() { return SlotSet(ComputeSlot("{moved}")); }

// The pair is the target shard of a migration from `source_`.
class ImportTest : public testing::Test, public StorePair {
 protected:
  ImportTest()
      : StorePair(1, MakeTestStoreOptions(), ~GetMovedSlots()), source_(simulation(), "source") {
    source_.RunOrDie(source_.store().Initialize(GetMovedSlots()));
    source_.BecomeSolePrimary();
    WriteKeys(source_, "{moved}", 200, value_);
    source_.RunOrDie(IncrementScore(source_.store(), "{moved}board", "member"));
    source_.TakeCheckpoint();
  }

  void AddImport(SimulatedStore& copy) {
    copy.RunOrDie(
        copy.store().AddImport(kImportId, CopyCheckpoint(source_, copy, GetMovedSlots())));
  }
  void AppendImportRecord() {
    primary().store().AppendShardChange({.import = kImportId, .imported_slots = GetMovedSlots()});
  }
  void ImportOnBothCopies() {
    AddImport(primary());
    AddImport(replica());
    AppendImportRecord();
    ReplicateAndApply();
  }
  void CatchUpAndActivate() {
    Store& source = source_.store();
    source_.RunOrDie(source_.WaitUntilApplied(source.GetPendingEnd()));
    for (LogAddress address = source.leases().current_checkpoint().cut_address;
         address < source.applied().address;) {
      const Buffer buffer = source_.RunOrDie(source.ReadBatches(address, 0));
      std::string_view input = buffer.view();
      const Batch batch = *ReadBatch(input);
      ASSERT_TRUE(primary().store().AppendImportedRecords(batch.records, batch.logged_time));
      address = batch.end.address;
    }
    primary().store().AppendShardChange({.owned_slots = SlotSet::All(), .migration_state = "done"});
    ReplicateAndApply();
  }
  void RestartBothCopies() {
    for (SimulatedStore* copy : {&primary(), &replica()}) {
      copy->LosePower();
      copy->RunOrDie(copy->Open());
    }
    StartEpoch();
  }
  void RollLogOverAndCheckpoint() {
    for (int count = 0; count < 4; ++count) {
      primary().RunOrDie(SetString(primary().store(), "filler", std::string(64 * kKiB, 'f')));
      ReplicateAndApply();
    }
    primary().TakeCheckpoint();
    simulation().RunFor(3s);
  }

  const std::string value_ = std::string(10 * kKiB, 'v');
  SimulatedStore source_;
};

TEST_F(ImportTest, RecordIsRefusedWithoutItsFiles) {
  AddImport(primary());
  AppendImportRecord();
  Store& replica_store = replica().store();
  const Buffer batches =
      primary().RunOrDie(primary().store().ReadBatches(replica_store.log().end().address, kMiB));
  EXPECT_EQ(*replica_store.FindMissingImport(batches.view()), kImportId);
  EXPECT_FALSE(replica_store.AppendBatches(batches.view()));
  AddImport(replica());
  EXPECT_TRUE(replica_store.AppendBatches(batches.view()));
}

TEST_F(ImportTest, SurvivesARestartAtEachStep) {
  AddImport(primary());
  AddImport(replica());
  source_.RunOrDie(IncrementScore(source_.store(), "{moved}board", "member"));
  source_.RunOrDie(DeleteKey(source_.store(), "{moved}0"));
  RestartBothCopies();
  EXPECT_EQ(replica().store().ListUnusedImports(), std::vector{kImportId});
  AppendImportRecord();
  ReplicateAndApply();
  RestartBothCopies();
  EXPECT_TRUE(replica().store().ListUnusedImports().empty());
  EXPECT_EQ(primary().store().GetStatistics().key_count, 0);
  CatchUpAndActivate();
  primary().TakeCheckpoint();
  RestartBothCopies();

  const LogAddress address = source_.RunOrDie(source_.store().OrderDigest());
  const ContentDigest expected = source_.RunOrDie(source_.store().GetDigest(address));
  EXPECT_EQ(expected.key_count, 200);
  EXPECT_EQ(ComputeDigests(), std::pair(expected, expected));
  EXPECT_EQ(primary().store().migration_state(), "done");
}

TEST_F(ImportTest, PreparedImportIsAppliedInsideCommit) {
  AddImport(primary());
  AddImport(replica());
  AppendImportRecord();
  Replicate();
  EXPECT_EQ(primary().store().applied(), primary().store().log().end());
}

TEST_F(ImportTest, KeyWhoseExpiryWasExtendedAfterTheCutArrivesWhole) {
  source_.RunOrDie(
      SetString(source_.store(), "{moved}session", value_, source_.machine().GetUnixTime() + 1000));
  source_.TakeCheckpoint();
  {
    KeyTransaction writer(source_.store(), "{moved}session");
    ASSERT_TRUE(writer->TryBegin());
    writer->SetExpiry(writer.key, writer->now() + 3'600'000);
    ASSERT_TRUE(writer->Commit());
  }
  ImportOnBothCopies();
  simulation().RunFor(5s);
  RollLogOverAndCheckpoint();
  CatchUpAndActivate();
  EXPECT_EQ(GetString(primary(), "{moved}session"), value_);
  EXPECT_EQ(GetString(replica(), "{moved}session"), value_);
}

TEST_F(ImportTest, SlightlyLaterTimeTravelsWithTheImport) {
  source_.machine().JumpWallClock(1h);
  WriteKeys(source_, "{moved}", 1, "1");
  source_.TakeCheckpoint();
  AddImport(primary());
  AddImport(replica());
  SimulatedMachine& machine = primary().machine();
  machine.JumpWallClock(1ms * (source_.store().logged_time() - machine.GetUnixTime()) - 200ms);
  AppendImportRecord();
  ReplicateAndApply();
  EXPECT_EQ(replica().store().logged_time(), source_.store().logged_time());
}

TEST_F(ImportTest, FutureTimeAppliesOnlyToTheImportedKeys) {
  const UnixMillis deadline = source_.machine().GetUnixTime() + 60'000;
  source_.RunOrDie(SetString(source_.store(), "{moved}expired", "1", deadline));
  source_.machine().JumpWallClock(1h);
  WriteKeys(source_, "{moved}", 1, "1");
  source_.TakeCheckpoint();
  AddImport(primary());
  EXPECT_TRUE(primary().store().CheckImportedTime(kImportId));
  primary().RunOrDie(SetString(primary().store(), "own", "1", deadline));
  ImportOnBothCopies();
  CatchUpAndActivate();
  EXPECT_EQ(GetString(replica(), "{moved}expired"), std::nullopt);
  EXPECT_EQ(GetString(replica(), "own"), "1");
}

TEST_F(ImportTest, OnlyDataRecordsOfUnownedSlotsAreImported) {
  std::string owned_record;
  AppendRecord(owned_record, DeleteRecord{.slot = ComputeSlot("owned")});
  std::string control_record;
  AppendRecord(control_record, ControlRecord{});
  for (const std::string& records : {owned_record, control_record, std::string("malformed")}) {
    EXPECT_EQ(GetErrorCode(primary().store().AppendImportedRecords(records, 0)),
              ErrorCode::kInvalidArgument);
  }
}

TEST_F(ImportTest, WriteSharesTheCommitOfTheActivation) {
  ImportOnBothCopies();
  Store& store = primary().store();
  const LogAddress activation_end = store.AppendShardChange({.owned_slots = SlotSet::All()});
  {
    Transaction read(store, ComputeSlot("{moved}"), {}, TransactionMode::kReadOnly);
    ASSERT_TRUE(read.TryBegin());
    EXPECT_EQ(read.Commit()->required_address, activation_end);
  }
  primary().RunOrDie(SetString(store, "{moved}early", "value"));
  ASSERT_LT(store.applied().address, activation_end);
  ReplicateAndApply();
  EXPECT_EQ(GetString(replica(), "{moved}early"), "value");
}

TEST_F(ImportTest, DeleteAllKeysCoversAWriteBeforeTheActivationIsApplied) {
  ImportOnBothCopies();
  Store& store = primary().store();
  store.AppendShardChange({.owned_slots = SlotSet::All()});
  primary().RunOrDie(SetString(store, "{moved}early", "value"));
  const SpawnedTask deletion(primary().machine(), store.DeleteAllKeys());
  simulation().RunFor(10ms);
  ReplicateAndApply();
  ASSERT_TRUE(simulation().RunUntil([&] { return deletion.is_finished(); }, 1s));
  ReplicateAndApply();
  EXPECT_EQ(store.CountKeys(ComputeSlot("{moved}")), 0);
}

TEST_F(ImportTest, UnappliedActivationNeedsAppliedRecordsAndThePrimaryRole) {
  ImportOnBothCopies();
  Store& store = primary().store();
  const SlotId slot = ComputeSlot("{moved}");
  std::string record;
  AppendRecord(record, DeleteRecord{.slot = slot});
  const SlotSet earlier_slots = store.owned_slots();
  ASSERT_TRUE(store.AppendImportedRecords(record, 0));
  store.AppendShardChange({.owned_slots = SlotSet::All()});
  EXPECT_EQ(store.GetSlotAccess(slot), SlotAccess::kNotOwned);
  store.AppendShardChange({.owned_slots = earlier_slots});
  ReplicateAndApply();

  store.AppendShardChange({.owned_slots = SlotSet::All()});
  ASSERT_EQ(store.GetSlotAccess(slot), SlotAccess::kOwned);
  store.StopWriting();
  EXPECT_EQ(store.GetSlotAccess(slot), SlotAccess::kNotOwned);
}

TEST_F(ImportTest, TruncatedImportCanBeDiscarded) {
  SimulatedStore& copy = primary();
  AddImport(copy);
  AppendImportRecord();
  copy.RunOrDie(copy.store().DiscardImport(kImportId));
  ASSERT_NE(copy.store().FindImport(kImportId), nullptr);
  SwapRoles();
  StartEpoch();
  EXPECT_GT(copy.machine().disk().GetUsedBytes(), kMiB);
  copy.RunOrDie(copy.store().DiscardImport(kImportId));
  simulation().RunFor(5s);
  EXPECT_LT(copy.machine().disk().GetUsedBytes(), kMiB);
  RestartBothCopies();
  EXPECT_EQ(copy.store().FindImport(kImportId), nullptr);
}

TEST_F(ImportTest, LogLeaseRetainsTheImportAndIsChargedForIt) {
  primary().store().leases().SetLogLeases({{.member = CopyId{1}, .holder = "lagging"}});
  ImportOnBothCopies();
  primary().store().AppendShardChange({.dropped_slots = GetMovedSlots()});
  RollLogOverAndCheckpoint();
  RestartBothCopies();
  EXPECT_NE(primary().store().FindImport(kImportId), nullptr);
  EXPECT_TRUE(primary().store().ListUnusedImports().empty());
  EXPECT_GT(primary().lease_budget().GetPinnedBytes(), 200 * value_.size());

  primary().store().leases().SetLogLeases({});
  simulation().RunFor(5s);
  EXPECT_EQ(primary().store().FindImport(kImportId), nullptr);
  EXPECT_LT(primary().machine().disk().GetUsedBytes(), kMiB);
}

}  // namespace
}  // namespace pinkv
