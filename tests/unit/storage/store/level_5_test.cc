// The store carries the keys and records of format level 5 without knowing what they mean.
#include <gmock/gmock.h>

#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

constexpr KeyInfo kHashWithDeadlines{.type = ValueType::kHash, .field_deadlines = {5, 6}};

void EnableLevel5(SimulatedStore& copy) { copy.store().context().is_format_level_5_enabled = true; }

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
  KeyTransaction writer(fixture.store(), "key");
  ASSERT_TRUE(writer->TryBegin());
  writer->Annotate("key", KeyEvent::kWritten, {}, /*ends_transaction=*/true);
  EXPECT_EQ(writer->Commit().error().code, ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(fixture.store().GetPendingEnd(), end);
}

TEST(Level5Test, DigestCoversFieldDeadlines) {
  const auto compute_digest = [](UnixMillis latest) {
    StorePair pair;
    EnableLevel5(pair.primary());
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
  EnableLevel5(pair.primary());
  KeyWatch watch(pair.replica().store());
  ASSERT_TRUE(watch.Add(ComputeSlot("{a}other"),
                        PrepareKey(pair.replica().store(), ComputeSlot("{a}other"), "{a}other")));
  // One batch, in which the primary's applier takes each key record's digest from the overlay.
  for (int index = 0; index < 100; ++index) {
    KeyTransaction writer(pair.primary().store(), fmt::format("{{a}}{}", index));
    ASSERT_TRUE(writer->TryBegin());
    writer->Annotate("{a}other", KeyEvent::kDeleted, CollectionId{5}, /*ends_transaction=*/false);
    writer->Put(writer.key, kHashWithDeadlines, "");
    writer->Annotate(writer.name, KeyEvent::kWritten, {}, /*ends_transaction=*/true);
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

TEST(Level5Test, RangeTombstoneIsNeverSkipped) {
  std::string records;
  AppendRecord(records,
               RangeTombstoneRecord{SlotId{9}, CollectionId{1}, KeySpaceId::kByScore, "a", "b"});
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
