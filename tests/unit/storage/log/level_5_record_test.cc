// The stored bytes of the records of format level 5. See docs/formats/record-log.md.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "storage/log/record.h"

namespace pinkv {
namespace {

constexpr SlotId kSlot{0x102};
constexpr CollectionId kCollection{9};

std::string ParseHex(std::string_view hex) {
  std::string digits(hex);
  std::erase(digits, ' ');
  return absl::HexStringToBytes(digits);
}

std::string EncodeRecord(const Record& record) {
  std::string encoded;
  AppendRecord(encoded, record);
  return encoded;
}

bool IsValidRecord(std::string_view bytes) {
  ByteReader reader(bytes);
  ReadRecord(reader);
  return reader.ok() && reader.empty();
}

TEST(Level5RecordTest, EncodingIsStableAndRejectsEveryTruncation) {
  const std::pair<Record, std::string_view> cases[] = {
      {MakePutRecord(kSlot, "k", {.type = ValueType::kList}, "v"),
       "07 00 0201 04 016b 01 00000000000000 76"},
      {MakePutRecord(kSlot, "k", {ValueType::kHash, 7, kCollection, {5, 6}}),
       "07 1c 0201 01 0500000000000000 0600000000000000 0700000000000000 0900000000000000 016b 00"},
      {MemberRecord{kSlot, kCollection, KeySpaceId{4}, "k", false, "v"},
       "08 02 0201 0900000000000000 04 016b 0176"},
      {MemberRecord{kSlot, kCollection, KeySpaceId{15}, "k", false, ""},
       "08 02 0201 0900000000000000 0f 016b"},
      {MemberRecord{kSlot, kCollection, KeySpaceId{4}, "k", true, std::nullopt},
       "08 01 0201 0900000000000000 04 016b"},
      {RangeTombstoneRecord{kSlot, kCollection, KeySpaceId{1}, "a", "b", 300},
       "09 01 0201 0900000000000000 01 0161 0162 ac02"},
      {RangeTombstoneRecord{kSlot, kCollection, KeySpaceId{4}, "", std::nullopt, 1},
       "09 00 0201 0900000000000000 04 00 01"},
      {AnnotationRecord{kSlot, AnnotationKind::kMembersOfKey, ValueType::kList, 300, "k"},
       "0a 00 0201 06 04 ac02 016b"},
      {AnnotationRecord{kSlot, AnnotationKind{200}}, "0a 00 0201 c8 00 00 00"},
      {SourcePositionRecord{kSlot, 300, "p"}, "0c 00 0201 ac02 01 70"},
      {WatchRecord{kSlot, "p"}, "0b 00 0201 0170"}};
  for (const auto& [record, hex] : cases) {
    SCOPED_TRACE(hex);
    const std::string encoded = ParseHex(hex);
    EXPECT_EQ(EncodeRecord(record), encoded);
    ByteReader reader(encoded);
    EXPECT_EQ(EncodeRecord(ReadRecord(reader)), encoded);
    EXPECT_TRUE(reader.ok() && reader.empty());
    for (size_t size = 0; size < encoded.size(); ++size) {
      EXPECT_FALSE(IsValidRecord(encoded.substr(0, size))) << size;
    }
    std::string with_unknown_flag = encoded;
    with_unknown_flag[1] |= 0x40;
    EXPECT_FALSE(IsValidRecord(with_unknown_flag));
  }
}

TEST(Level5RecordTest, PutOfAnEarlierLevelKeepsItsEncoding) {
  EXPECT_EQ(EncodeRecord(MakePutRecord(kSlot, "k", {ValueType::kSortedSet, 7, kCollection})),
            ParseHex("01 0f 0201 0700000000000000 0900000000000000 016b 00"));
}

TEST(Level5RecordTest, RejectsInvalidFields) {
  const Record records[] = {
      MemberRecord{kSlot, {}, KeySpaceId{4}, "k", false, "v"},
      MemberRecord{kSlot, kCollection, KeySpaceId{kKeySpaceCount}, "k", false, "v"},
      MemberRecord{kSlot, kCollection, KeySpaceId{4}, "", false, "v"},
      RangeTombstoneRecord{kSlot, {}, KeySpaceId{4}, "a", "b"},
      RangeTombstoneRecord{kSlot, kCollection, KeySpaceId{kKeySpaceCount}, "a", "b"},
      RangeTombstoneRecord{kSlot, kCollection, KeySpaceId{4}, "a", "a"}};
  for (const Record& record : records) EXPECT_FALSE(IsValidRecord(EncodeRecord(record)));
  // An extended put of a hash without field deadlines, and an unknown kind.
  EXPECT_FALSE(IsValidRecord(ParseHex("07 00 0201 01 016b 01 00000000000000 76")));
  EXPECT_FALSE(IsValidRecord(ParseHex("0c 00 0201 00")));
}

TEST(TypeDescriptorTest, UnknownTypeHasOnlyOpaqueKeySpaces) {
  const TypeDescriptor& unknown = GetTypeDescriptor(ValueType{200});
  for (uint8_t space = 0; space < kKeySpaceCount; ++space) {
    EXPECT_EQ(unknown.UsesKeySpace(KeySpaceId{space}), KeySpaceId{space} >= kFirstOpaqueKeySpace);
  }
}

}  // namespace
}  // namespace pinkv
