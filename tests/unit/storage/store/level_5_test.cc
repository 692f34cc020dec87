// The store carries the keys and records of format level 5 without knowing what they mean.
#include <gmock/gmock.h>

#include "unit/storage/store/collection_model.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

constexpr KeyInfo kHashWithDeadlines{.type = ValueType::kHash, .field_deadlines = {5, 6}};

Status PutKey(SimulatedStore& copy, std::string name, const KeyInfo& info) {
  KeyTransaction writer(copy.store(), std::move(name));
  copy.RunOrDie(writer->Begin());
  writer->Put(writer.key, info, "\x02\x01 value");
  RETURN_IF_ERROR(writer->Commit());
  return {};
}

std::optional<KeyInfo> FindInfo(SimulatedStore& copy, std::string name) {
  KeyTransaction reader(copy.store(), std::move(name), TransactionMode::kReadOnly);
  copy.RunOrDie(reader->Begin());
  return reader->Find(reader.key);
}

TEST(Level5Test, ClosedGateRefusesEveryNewEncoding) {
  StoreFixture fixture;
  const LogAddress end = fixture.store().GetPendingEnd();
  for (const KeyInfo& info : {KeyInfo{.type = ValueType::kList}, kHashWithDeadlines}) {
    EXPECT_EQ(PutKey(fixture, "key", info).error().code, ErrorCode::kUnsupportedVersion);
  }
  EXPECT_EQ(fixture.store().GetPendingEnd(), end);
}

TEST(Level5Test, ClosedGateRefusesAnEntryOfANewKeySpace) {
  StoreFixture fixture;
  KeyTransaction writer(fixture.store(), "key");
  ASSERT_TRUE(writer->TryBegin());
  writer->WriteEntry(CollectionId{1}, kFirstOpaqueKeySpace, "key", /*existed=*/false, "value");
  EXPECT_EQ(writer->range_index().CountStagedRecords(), 0);
  EXPECT_EQ(writer->Commit().error().code, ErrorCode::kUnsupportedVersion);
}

size_t CountRangeFiles(SimulatedStore& copy) {
  return std::ranges::count(
      copy.store().leases().current_checkpoint().files, FileKind::kRangeRun,
      [](const FileSetEntry& entry) { return entry.file->data_file()->kind(); });
}

using Level5CollectionTest = testing::TestWithParam<ValueType>;

TEST_P(Level5CollectionTest, SurvivesRollbacksCheckpointsMergesAndRestarts) {
  constexpr size_t kRoundCount = 30;
  CollectionModel model("collection", GetParam());
  StorePair pair;
  SimulatedStore& primary = pair.primary();
  SimulatedStore& replica = pair.replica();
  primary.EnableFormatLevel5();
  // The replica is like that of a node which has not seen the gate open.
  replica.store().context().files.set_writes_salted_files(true);
  for (size_t round = 0; round < kRoundCount; ++round) {
    primary.RunOrDie(model.WriteRandomChanges(primary.store(), 40));
    primary.RunOrDie(model.WriteAndRollBack(primary.store()));
    primary.RunOrDie(model.CheckContent(primary.store()));
    pair.ReplicateAndApply();
    primary.TakeCheckpoint();
    if (round % 7 == 0) replica.TakeCheckpoint();
    pair.simulation().RunFor(1s);
  }
  // Each checkpoint added a run, so merges have taken place.
  EXPECT_LT(CountRangeFiles(primary), kRoundCount / 2);
  const ContentDigest earlier_digest = pair.ComputeDigests().first;
  primary.RunOrDie(model.WriteRandomChanges(primary.store(), 1));
  pair.ReplicateAndApply();

  for (SimulatedStore* copy : {&primary, &replica}) {
    copy->LosePower();
    copy->RunOrDie(copy->Open());
  }
  pair.StartEpoch();
  pair.ReplicateAndApply();
  for (SimulatedStore* copy : {&primary, &replica})
    copy->RunOrDie(model.CheckContent(copy->store()));
  const auto [primary_digest, replica_digest] = pair.ComputeDigests();
  EXPECT_EQ(primary_digest, replica_digest);
  EXPECT_NE(primary_digest, earlier_digest);
}

// A hash with field deadlines, a registered type, and one that no source file names.
INSTANTIATE_TEST_SUITE_P(Types, Level5CollectionTest,
                         testing::Values(ValueType::kHash, ValueType::kStream, ValueType{200}));

TEST(Level5Test, DigestCoversFieldDeadlines) {
  const auto compute_digest = [](UnixMillis latest) {
    StorePair pair;
    pair.primary().EnableFormatLevel5();
    EXPECT_TRUE(PutKey(pair.primary(), "key", {ValueType::kHash, kNoExpiry, {}, {5, latest}}));
    pair.ReplicateAndApply();
    const auto [primary_digest, replica_digest] = pair.ComputeDigests();
    EXPECT_EQ(primary_digest, replica_digest);
    return primary_digest;
  };
  EXPECT_EQ(compute_digest(6), compute_digest(6));
  EXPECT_NE(compute_digest(6), compute_digest(7));
}

TEST(Level5Test, AnnotationsChangeNoDataOnAnyCopy) {
  StorePair pair;
  pair.primary().EnableFormatLevel5();
  pair.primary().store().context().is_log_annotated = true;
  KeyWatch watch(pair.replica().store());
  ASSERT_TRUE(watch.Add(ComputeSlot("{a}other"),
                        PrepareKey(pair.replica().store(), ComputeSlot("{a}other"), "{a}other")));
  // One batch, in which the primary's applier takes each key record's digest from the overlay.
  for (int index = 0; index < 100; ++index) {
    KeyTransaction writer(pair.primary().store(), fmt::format("{{a}}{}", index));
    ASSERT_TRUE(writer->TryBegin());
    writer->Put(writer.key, {}, "");
    writer->SetExpiry(writer.key, kHashWithDeadlines.field_deadlines.earliest);
    writer->Delete(writer.key);
    writer->Put(writer.key, kHashWithDeadlines, "");
    ASSERT_TRUE(writer->Commit());
  }
  pair.ReplicateAndApply();
  EXPECT_FALSE(watch.is_written());
  for (SimulatedStore* copy : {&pair.primary(), &pair.replica()}) {
    for (int index = 0; index < 100; ++index) {
      ASSERT_EQ(FindInfo(*copy, fmt::format("{{a}}{}", index)), kHashWithDeadlines);
    }
  }
  const auto [primary_digest, replica_digest] = pair.ComputeDigests();
  EXPECT_EQ(primary_digest, replica_digest);
  EXPECT_EQ(primary_digest.key_count, 100);
}

TEST(Level5Test, WriteThatBeganWithoutAnnotationsFailsOnceTheyAreRequired) {
  StoreFixture fixture;
  fixture.EnableFormatLevel5();
  KeyTransaction writer(fixture.store(), "key");
  ASSERT_TRUE(writer->TryBegin());
  writer->Put(writer.key, {}, "");
  writer->Delete(writer.key);
  fixture.store().context().is_log_annotated = true;
  EXPECT_EQ(writer->Commit().error().code, ErrorCode::kUnavailable);
}

TEST(Level5Test, ExpiryReadsEachNameEvenIfItStaysMinutesBehind) {
  constexpr int kKeyCount = 2000;
  for (const bool is_disk_slow : {false, true}) {
    StoreFixture fixture;
    const UnixMillis deadline = fixture.machine().GetUnixTime() + 1h / 1ms;
    for (int index = 0; index < kKeyCount; ++index) {
      fixture.RunOrDie(SetString(fixture.store(), fmt::format("{{a}}{}", index), "1", deadline));
    }
    fixture.TakeCheckpoint();
    fixture.Restart();  // It empties the cache.
    fixture.EnableFormatLevel5();
    StorageContext& context = fixture.store().context();
    context.is_log_annotated = true;
    if (is_disk_slow) {
      fixture.machine().disk().options().min_latency = 6s;
      fixture.machine().disk().options().max_latency = 6s;
    }
    fixture.machine().JumpWallClock(2h);  // As after an outage.
    fixture.simulation().RunFor(is_disk_slow ? 15min : 20s);
    EXPECT_EQ(context.counters.expired_key_count, kKeyCount);
    EXPECT_EQ(context.cold_read_count, kKeyCount);
  }
}

TEST(Level5Test, RangeTombstoneInASourceSpaceIsNeverSkipped) {
  std::string records;
  AppendRecord(records,
               RangeTombstoneRecord{SlotId{9}, CollectionId{1}, KeySpaceId::kByField, "a", "b"});
  StorePair pair(1, MakeTestStoreOptions(), SlotSet(SlotId{0}));
  EXPECT_EQ(pair.primary().store().AppendImportedRecords(records, 0).error().code,
            ErrorCode::kInvalidArgument);

  Store& replica = pair.replica().store();
  pair.ReplicateAndApply();
  const LogPosition previous_end = replica.log().end();
  std::string batch;
  const LogPosition end = AppendBatch(batch, previous_end, previous_end.epoch, 0, false, records);
  ASSERT_TRUE(replica.AppendBatches(batch));
  replica.Commit(end.address);
  const Status status = pair.replica().Run(pair.replica().WaitUntilApplied(end.address));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("unsupported log record"));
  EXPECT_EQ(replica.applied(), previous_end);
}

}  // namespace
}  // namespace pinkv
