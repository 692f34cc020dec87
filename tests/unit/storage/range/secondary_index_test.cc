#include "storage/range/secondary_index.h"

#include <gtest/gtest.h>

#include <cmath>

namespace pinkv::range {
namespace {

std::string EncodeFixed(auto value) {
  std::string bytes;
  AppendFixed(bytes, value);
  return bytes;
}

TEST(SecondaryIndexTest, DeadlineKeysSortByGenerationAndThenDeadline) {
  std::string previous;
  for (const UnixMillis expiry :
       {UnixMillis{1}, UnixMillis{256}, kMaxUnixMillis, TagDeadline(1, 1), TagDeadline(256, 1),
        TagDeadline(1, 2), TagDeadline(kMaxTaggedDeadline, kMaxExpiryGeneration)}) {
    const DeadlineKey key(expiry, "field");
    EXPECT_GT(key.view(), previous) << expiry;
    EXPECT_EQ(DeadlineKey::DecodeExpiry(key.view()), expiry);
    EXPECT_EQ(DeadlineKey::DecodeMember(key.view()), "field");
    previous = key.view();
  }
}

TEST(SecondaryIndexTest, DerivesKeysFromValidEntriesOnly) {
  const FieldKey key("member");
  EXPECT_EQ(DeriveIndexKey(KeySpaceId::kByScore, key.view(), EncodeFixed(1.5)),
            ScoreKey(1.5, "member").view());
  EXPECT_EQ(DeriveIndexKey(KeySpaceId::kByDeadline, key.view(), EncodeFixed(UnixMillis{7})),
            DeadlineKey(7, "member").view());
  EXPECT_FALSE(DeriveIndexKey(KeySpaceId::kByScore, key.view(), EncodeFixed(std::nan(""))));
  EXPECT_FALSE(DeriveIndexKey(KeySpaceId::kByDeadline, key.view(), "short"));
  EXPECT_FALSE(DeriveIndexKey(KeySpaceId::kByDeadline, "k", EncodeFixed(UnixMillis{7})));
  EXPECT_EQ(FindSecondaryIndex(KeySpaceId::kFieldDeadlines), KeySpaceId::kByDeadline);
  EXPECT_EQ(FindSecondaryIndex(kFirstOpaqueKeySpace), std::nullopt);
}

}  // namespace
}  // namespace pinkv::range
