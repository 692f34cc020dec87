// The payload formats. test_differential.py exchanges payloads with Valkey.
#include <gmock/gmock.h>

#include "commands/rdb_payload.h"
#include "unit/commands/command_fixture.h"

namespace pinkv {
namespace {

using namespace std::string_literals;

std::string AppendRdbTrailer(std::string payload, uint16_t version = 9) {
  AppendFixed(payload, version);
  RdbChecksum checksum;
  checksum.process_bytes(payload.data(), payload.size());
  AppendFixed(payload, uint64_t{checksum.checksum()});
  return payload;
}

class DumpTest : public CommandTest {
 protected:
  std::string Restore(const std::string& payload) {
    return ExecuteRequest({"restore", "a", "0", payload, "replace"});
  }
};

TEST_F(DumpTest, EmitsPlainRdbEncodings) {
  CheckScript(R"(
    set string text => +OK
    hset hash sku0 4 => :1
    sadd set x => :1
    zadd zset 1.5 x => :1
  )");
  EXPECT_EQ(Execute("dump string"), AppendRdbTrailer("\x00\x04text"s));
  EXPECT_EQ(Execute("dump hash"), AppendRdbTrailer("\x04\x01\x04sku0\x01"
                                                   "4"));
  EXPECT_EQ(Execute("dump set"), AppendRdbTrailer("\x02\x01\x01x"));
  EXPECT_EQ(Execute("dump zset"), AppendRdbTrailer("\x05\x01\x01x\0\0\0\0\0\0\xf8\x3f"s));
}

TEST_F(DumpTest, RoundTripsEachSizeOfLength) {
  for (const size_t size : {0, 63, 64, 16383, 16384, 3'000'000}) {
    std::string value(size, 'x');
    for (size_t index = 0; index < size; ++index)
      value[index] = static_cast<char>('a' + index % 23);
    EXPECT_EQ(ExecuteRequest({"set", "source", value}), "+OK");
    EXPECT_EQ(Restore(Execute("dump source")), "+OK");
    EXPECT_TRUE(Execute("get a") == (size == 0 ? "\"\"" : value)) << size;
  }
}

TEST_F(DumpTest, RestoresIntegerStrings) {
  // The reply of Valkey 9.1 after SET a 1.
  EXPECT_EQ(Restore("\x00\xc0\x01P\x00\xe9R.'OSv\b"s), "+OK");
  EXPECT_EQ(Execute("get a"), "1");
  EXPECT_EQ(Restore(AppendRdbTrailer("\x04\x01\xc1\x00\x80\xc2\xff\xff\xff\x7f"s)), "+OK");
  EXPECT_EQ(Execute("hgetall a"), "[-32768 2147483647]");
}

TEST_F(DumpTest, RestoresCollectionsOfEarlierReleases) {
  for (auto [payload, request, expected] :
       {std::tuple("\x01\x01\x01x\x01y\x01x\x01z"s, "hgetall a", "[x z]"),
        {"\x01\x02\x01x\x01y"s, "smembers a", "[x y]"},
        {"\x01\x03\x01x\x02\xf8\x3f"s, "zscore a x", "1.5"}}) {
    AppendFixed(payload, ComputeChecksum(payload));
    EXPECT_EQ(Restore(payload), "+OK");
    EXPECT_EQ(Execute(request), expected);
  }
}

TEST_F(DumpTest, RefusesAnInvalidPayloadWithoutWriting) {
  EXPECT_EQ(Execute("set a old"), "+OK");
  // The first is also the content of a legacy string, but has the checksum of a Redis list.
  for (const auto& [content, name] : {std::pair("\x01\x00new"s, "list"),
                                      {"\x10\x01x", "hash listpack"},
                                      {"\x00\xc3\x01\x01x"s, "LZF string"},
                                      {"\x70", "RDB type 112"}}) {
    EXPECT_EQ(Restore(AppendRdbTrailer(content)),
              fmt::format("-ERR DUMP payload has the unsupported encoding '{}'", name));
  }
  // No type, no string, no member, a missing member, an extra byte, a huge length and a NaN score.
  for (const std::string& content :
       {""s, "\x00"s, "\x02\x00"s, "\x02\x02\x01x"s, "\x02\x01\x01xy"s,
        "\x00\x81\xff\xff\xff\xff\xff\xff\xff\xff"s, "\x05\x01\x01x\0\0\0\0\0\0\xf8\x7f"s}) {
    EXPECT_EQ(Restore(AppendRdbTrailer(content)), "-ERR Bad data format");
  }
  const auto duplicate =
      ExecuteAll({{"restore", "a", "0", AppendRdbTrailer("\x02\x02\x01x\x01x"), "replace"}});
  EXPECT_EQ(duplicate.error().message, "Bad data format");
  EXPECT_THAT(Restore(AppendRdbTrailer("\x00\x01x"s, 81)), testing::HasSubstr("version"));
  EXPECT_THAT(Restore("y" + AppendRdbTrailer("\x00\x01x"s)), testing::HasSubstr("checksum"));
  EXPECT_EQ(Execute("get a"), "old");
}

}  // namespace
}  // namespace pinkv
