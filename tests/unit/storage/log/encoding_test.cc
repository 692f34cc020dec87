#include <gtest/gtest.h>

#include "base/slots.h"
#include "storage/keys/key_entry.h"
#include "storage/log/batch.h"
#include "storage/log/epoch_history.h"

namespace pinkv {
namespace {

std::string EncodeRecord(const Record& record) {
  std::string encoded;
  AppendRecord(encoded, record);
  return encoded;
}

TEST(RecordTest, RoundTripsAndRejectsEveryTruncation) {
  const SlotId slot{16383};
  const std::string long_value(300, 'v');
  const std::vector<Record> records = {
      PutRecord{},
      PutRecord{slot, "key", ValueType::kHash, -5, CollectionId{9}, long_value},
      DeleteRecord{slot, {{1, 2, 3}}},
      ExpiryRecord{slot, {{1, 2, 3}}, 77},
      FieldRecord{slot, CollectionId{4}, "field", false, ""},
      FieldRecord{slot, CollectionId{4}, "field", true, std::nullopt},
      ScoreRecord{slot, CollectionId{4}, "member", std::nullopt, 1.5},
      ScoreRecord{slot, CollectionId{4}, "member", -2.0, std::nullopt},
      ControlRecord{"payload"}};
  for (const Record& record : records) {
    const std::string encoded = EncodeRecord(record);
    ByteReader reader(encoded);
    EXPECT_EQ(EncodeRecord(ReadRecord(reader)), encoded);
    EXPECT_TRUE(reader.ok() && reader.empty());
    for (size_t size = 0; size < encoded.size(); ++size) {
      ByteReader truncated(std::string_view(encoded).substr(0, size));
      ReadRecord(truncated);
      EXPECT_FALSE(truncated.ok()) << "alternative " << record.index() << ", size " << size;
    }
  }
  EXPECT_EQ(EncodeRecord(PutRecord{}).size(), kMinKeyRecordBytes);
}

TEST(RecordTest, RejectsSlotOutOfRange) {
  const std::string encoded = EncodeRecord(DeleteRecord{.slot = {kSlotCount}});
  ByteReader reader(encoded);
  ReadRecord(reader);
  EXPECT_FALSE(reader.ok());
}

TEST(BatchTest, VerifiesEveryByteAndThePredecessor) {
  const LogPosition previous{Epoch{2}, LogAddress{100}, 55};
  std::string encoded;
  const LogPosition end = AppendBatch(encoded, previous, Epoch{3}, 1234, true, "records");
  const auto verify = [](std::string_view input, const LogPosition& position) {
    return ReadVerifiedBatch(input, position);
  };

  const Result<Batch> batch = verify(encoded, previous);
  ASSERT_TRUE(batch);
  EXPECT_EQ(batch->end, end);
  EXPECT_EQ(end.address, previous.address + encoded.size());
  EXPECT_EQ(batch->logged_time, 1234);
  EXPECT_TRUE(batch->has_control_record);
  EXPECT_EQ(batch->records, "records");

  EXPECT_FALSE(verify(encoded, {Epoch{4}, LogAddress{100}, 55}));
  EXPECT_FALSE(verify(encoded, {Epoch{2}, LogAddress{101}, 55}));
  EXPECT_FALSE(verify(encoded, {Epoch{2}, LogAddress{100}, 56}));
  for (size_t index = 0; index < encoded.size(); ++index) {
    std::string damaged = encoded;
    damaged[index] ^= 1;
    EXPECT_FALSE(verify(damaged, previous)) << "byte " << index;
  }
}

TEST(EpochHistoryTest, PruningChangesNoCommonPrefixWithinBothLogs) {
  EpochHistory whole{.end = {1000}};
  for (uint64_t epoch = 1; epoch <= 100; ++epoch)
    whole.starts.push_back({{epoch}, {10 * (epoch - 1)}});
  EpochHistory pruned = whole;
  PruneHistory(pruned, {800});
  EXPECT_EQ(pruned.starts.size(), 32U + 20U);
  for (LogAddress common; common <= whole.end; common = common + 5) {
    EpochHistory other = TruncateHistory(whole, common);
    for (int divergent_count = 0; divergent_count < 3; ++divergent_count) {
      EpochHistory other_pruned = other;
      PruneHistory(other_pruned, common);
      const LogAddress expected = common > pruned.GetFirstAddress() ? common : LogAddress{};
      ASSERT_EQ(FindCommonPrefix(other_pruned, whole), common);
      ASSERT_EQ(FindCommonPrefix(pruned, other), expected);
      ASSERT_EQ(FindCommonPrefix(other_pruned, pruned), expected);
      other.starts.push_back({{200 + other.starts.size()}, other.end});
      other.end = other.end + 100;
    }
  }
}

TEST(EpochHistoryTest, FindsCommonPrefix) {
  const EpochHistory history{{{{1}, {0}}, {{3}, {100}}}, {200}};
  const std::vector<std::pair<EpochHistory, uint64_t>> cases = {
      {{}, 0},
      {{{{{2}, {0}}}, {300}}, 0},
      {{{{{1}, {0}}}, {50}}, 50},
      {{{{{1}, {0}}}, {150}}, 100},
      {{{{{1}, {0}}, {{2}, {80}}}, {300}}, 80},
      {{{{{1}, {0}}, {{2}, {120}}, {{4}, {150}}}, {300}}, 100},
      {{{{{1}, {0}}, {{3}, {100}}, {{4}, {250}}}, {300}}, 200}};
  for (const auto& [other, expected] : cases) {
    EXPECT_EQ(FindCommonPrefix(history, other).value, expected);
    EXPECT_EQ(FindCommonPrefix(other, history).value, expected);
    EXPECT_EQ(TruncateHistory(history, {expected}), TruncateHistory(other, {expected}));
  }
}

TEST(KeyEntryTest, SizeClassIsATightUpperBound) {
  for (uint32_t size = 1; size <= kMaxBatchBytes; size += 1 + size / 1000) {
    const uint32_t size_class = EncodeSizeClass(size);
    ASSERT_LT(size_class, 1024U);
    ASSERT_GE(DecodeSizeClass(size_class), size);
    ASSERT_LE(DecodeSizeClass(size_class), size + size / 32);
  }
}

TEST(KeyEntryTest, LogAddressSurvivesWraparoundOfItsStoredBits) {
  const LogAddress lower_bound{(uint64_t{3} << 45) - 10};
  EXPECT_EQ(ValueLocation(lower_bound + 50).GetAddress(lower_bound), lower_bound + 50);
}

}  // namespace
}  // namespace pinkv
