#include "base/serialization.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/slots.h"

namespace pinkv {
namespace {

struct Empty {
  bool operator==(const Empty&) const = default;
};

struct SingleOptional {
  std::optional<int> value;
  bool operator==(const SingleOptional&) const = default;
};

struct Sample {
  Epoch epoch;
  int64_t offset = 0;
  double score = 0;
  std::optional<std::string> name;
  std::vector<std::variant<Empty, SlotSet, SingleOptional>> items;
  std::map<ShardId, KeyDigest> digests;
  bool operator==(const Sample&) const = default;
};

Sample MakeSample() {
  return {Epoch{7},
          -5,
          1.5,
          "name",
          {Empty{}, SlotSet(SlotId{3}, SlotId{9}), SingleOptional{-4}},
          {{ShardId{2}, KeyDigest{{1, 2, 3}}}}};
}

TEST(SerializationTest, RoundTripsNestedAggregates) {
  EXPECT_EQ(Decode<Sample>(Encode(MakeSample())).value(), MakeSample());
}

TEST(SerializationTest, RejectsTruncatedAndOversizedInput) {
  const std::string encoded = Encode(MakeSample());
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(Decode<Sample>(encoded.substr(0, size))) << size;
  }
  EXPECT_FALSE(Decode<Sample>(encoded + "x"));
}

TEST(SerializationTest, RejectsIntegerOutOfRange) { EXPECT_FALSE(Decode<uint8_t>(Encode(256))); }

TEST(SerializationTest, AppendedFieldKeepsItsDefault) {
  struct Old {
    int first = 0;
  };
  struct New {
    int first = 0;
    int second = 9;
  };
  const New decoded = Decode<New>(Encode(Old{4})).value();
  EXPECT_EQ(decoded.first, 4);
  EXPECT_EQ(decoded.second, 9);
  EXPECT_FALSE(Decode<Old>(Encode(New{})));
}

}  // namespace
}  // namespace pinkv
