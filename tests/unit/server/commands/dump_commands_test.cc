// The payload formats. test_differential.py exchanges payloads with Valkey.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <boost/crc.hpp>

#include <random>

#include "server/commands/rdb_payload.h"
#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

using namespace std::string_literals;

std::string AppendRdbTrailer(std::string payload, uint16_t version = 9) {
  AppendFixed(payload, version);
  AppendFixed(payload, ExtendRdbChecksum(0, payload));
  return payload;
}

class DumpTest : public CommandTest {
 protected:
  std::string Restore(const std::string& payload) {
    return ExecuteRequest({"restore", "a", "0", payload, "replace"});
  }
};

TEST(RdbChecksumTest, EqualsABytewiseCrcAtEveryLengthAndSplit) {
  std::minstd_rand random(1);
  boost::crc_optimal<64, 0xad93d23594c935a9, 0, 0, true, true> expected;
  for (std::string bytes; bytes.size() < 100; expected.process_byte(bytes.back())) {
    for (size_t split = 0; split <= bytes.size(); ++split) {
      const uint64_t prefix_checksum = ExtendRdbChecksum(0, bytes.substr(0, split));
      ASSERT_EQ(ExtendRdbChecksum(prefix_checksum, bytes.substr(split)), expected.checksum());
    }
    bytes += static_cast<char>(random());
  }
}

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

TEST_F(DumpTest, RestoresAKnownTypeOfAnyVersion) {
  for (const uint16_t version : {14, 79, 81}) {
    EXPECT_EQ(Restore(AppendRdbTrailer("\x00\x01x"s, version)), "+OK") << version;
  }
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

// The output of DUMP in Redis 6.2 and Valkey 9.1, without the trailer.
const std::string kZiplistHash =
    "\x0d\xc3\x40\x79\x40\x7e\x04\x7e\x00\x00\x00\x73\x20\x03\x1f\x10\x00\x00\x02\x66\x30\x04\xf1"
    "\x02\x03\x66\x31\x32\x05\xfd\x02\x05\x66\x2d\x31\x30\x30\x07\xfe\x9c\x03\x06\x66\x2d\x34\x30"
    "\x39\x09\x36\x08\xc0\x00\xf0\x04\x06\x66\x33\x30\x20\x00\x08\x08\xc0\x30\x75\x04\x09\x66\x2d"
    "\x38\x20\x0b\x20\x00\x08\x0b\xf0\x00\xee\x85\x05\x0b\x66\x32\x20\x0b\x80\x00\x1e\x0d\xd0\x00"
    "\x94\x35\x77\x06\x15\x66\x2d\x39\x32\x32\x33\x33\x37\x32\x30\x33\x36\x38\x35\x34\x37\x37\x35"
    "\x38\x30\x38\x17\xe0\x20\x6f\x40\x00\x01\x80\xff"s;
const std::string kZiplistSortedSet =
    "\x0c\xc3\x29\x32\x04\x32\x00\x00\x00\x2d\x20\x03\x12\x06\x00\x00\x01\x78\x03\x04\x2d\x69\x6e"
    "\x66\x06\xf8\x02\x13\x30\x2e\x31\x30\xe0\x05\x00\x08\x31\x15\x01\x79\x03\xc0\x2c\x01\xff"s;
const std::string kListpackHash =
    "\x10\xc3\x40\x74\x40\x79\x1f\x79\x00\x00\x00\x10\x00\x82\x66\x30\x03\x00\x01\x83\x66\x31\x32"
    "\x04\x0c\x01\x85\x66\x2d\x31\x30\x30\x06\xdf\x9c\x02\x86\x66\x2d\x06\x34\x30\x39\x36\x07\xd0"
    "\x00\x20\x0a\x01\x33\x30\x20\x00\x08\x07\xf1\x30\x75\x03\x89\x66\x2d\x38\x20\x0b\x20\x00\x08"
    "\x0a\xf2\x00\xee\x85\x04\x8b\x66\x32\x20\x0b\x80\x00\x1e\x0c\xf3\x00\x94\x35\x77\x05\x95\x66"
    "\x2d\x39\x32\x32\x33\x33\x37\x32\x30\x33\x36\x38\x35\x34\x37\x37\x35\x38\x30\x38\x16\xf4\x20"
    "\x6d\x40\x00\x02\x80\x09\xff"s;
const std::string kIntset =
    "\x0b\x10\x04\x00\x00\x00\x02\x00\x00\x00\x90\xee\xfe\xff\x05\x00\x00\x00"s;
const std::string kCompressedString =
    "\x00\xc3\x15\x42\x0d\x03\x61\x62\x63\x61\xe0\x04\x02\x00\x78\xe0\xff\x00\xe0\xe2\x00\x82\x01"
    "\x01\x61\x62"s;

TEST_F(DumpTest, RestoresCompactEncodings) {
  for (const std::string& content : {kZiplistHash, kListpackHash}) {
    EXPECT_EQ(Restore(AppendRdbTrailer(content)), "+OK");
    EXPECT_EQ(Execute("hlen a"), ":8");
    for (const char* number :
         {"0", "12", "-100", "-4096", "30000", "-8000000", "2000000000", "-9223372036854775808"}) {
      EXPECT_EQ(Execute(fmt::format("hget a f{}", number)), number);
    }
  }
  EXPECT_EQ(Restore(AppendRdbTrailer(kZiplistSortedSet)), "+OK");
  CheckScript(R"(
    zscore a x => -inf
    zscore a 7 => 0.1
    zscore a y => 300
  )");
  EXPECT_EQ(Restore(AppendRdbTrailer(kIntset)), "+OK");
  CheckScript(R"(
    scard a => :2
    sismember a -70000 => :1
    sismember a 5 => :1
  )");
  EXPECT_EQ(Restore(AppendRdbTrailer(kCompressedString)), "+OK");
  EXPECT_EQ(Execute("get a"), "abcabcabcabcabcab" + std::string(500, 'x') + "abcabcab");
}

TEST_F(DumpTest, RestoresEveryEncodingOfAList) {
  uses_format_level_5 = true;
  std::minstd_rand random(1);
  // Each sequence holds "a" and 5, and has its length before it.
  const std::string ziplist =
      "\x10\x10\0\0\0\x0d\0\0\0\x02\0\0\x01"
      "a\x03\xf6\xff"s;
  const std::string listpack =
      "\x0c\x0c\0\0\0\x02\0\x81"
      "a\x02\x05\x01\xff"s;
  for (const auto& [content, elements] :
       {std::pair("\x01\x02\x01z\xc0\x05"s, "[z 5]"),
        {"\x0a" + ziplist, "[a 5]"},
        {fmt::format("\x0e\x02{0}{0}", ziplist), "[a 5 a 5]"},
        {fmt::format("\x12\x03\x02{0}\x01\x01z\x02{0}", listpack), "[a 5 z a 5]"}}) {
    for (size_t size = 1; size < content.size(); ++size) {
      EXPECT_EQ(Restore(AppendRdbTrailer(content.substr(0, size))), "-ERR Bad data format") << size;
    }
    for (int round = 0; round < 3000; ++round) {
      std::string mutated = content;
      for (int count = 0; count <= round % 3; ++count) {
        mutated[1 + random() % (content.size() - 1)] = static_cast<char>(random());
      }
      ASSERT_THAT(Restore(AppendRdbTrailer(mutated)),
                  testing::AnyOf("+OK", testing::StartsWith("-ERR ")));
    }
    EXPECT_EQ(Restore(AppendRdbTrailer(content)), "+OK");
    EXPECT_EQ(Execute("lrange a 0 -1"), elements);
  }
  // No node, an empty node, and an unknown container.
  for (const std::string& content :
       {"\x12\x00"s, "\x12\x01\x02\x07\x07\0\0\0\0\0\xff"s, "\x12\x01\x03\x01z"s}) {
    EXPECT_EQ(Restore(AppendRdbTrailer(content)), "-ERR Bad data format");
  }
}

TEST_F(DumpTest, RefusesEveryTruncatedCompactEncoding) {
  for (const std::string& content :
       {kZiplistHash, kZiplistSortedSet, kListpackHash, kIntset, kCompressedString}) {
    for (size_t size = 1; size < content.size(); ++size) {
      EXPECT_EQ(Restore(AppendRdbTrailer(content.substr(0, size))), "-ERR Bad data format") << size;
    }
  }
}

TEST_F(DumpTest, RefusesAnInvalidCompressedString) {
  // A reference before the start, too much content, too little, and an impossible size.
  for (const std::string& content : {"\x00\xc3\x02\x03\x20\x00"s, "\x00\xc3\x03\x01\x01xy"s,
                                     "\x00\xc3\x02\x02\x00x"s, "\x00\xc3\x02\x7f\xff\x00x"s}) {
    EXPECT_EQ(Restore(AppendRdbTrailer(content)), "-ERR Bad data format");
  }
  EXPECT_THAT(Restore(AppendRdbTrailer("\x00\xc3\x02\x80\x7f\0\0\0\x00x"s)),
              testing::HasSubstr("exceeds the limit"));
}

TEST_F(DumpTest, RestoresTheFieldDeadlinesOfRedis) {
  fixture.store().context().is_format_level_5_enabled = true;
  // From Redis 8.8, as a listpack and as a hash table.
  for (const char* hex : {"1900409452a30300002c2c00000009008161020101f400409452a303000009816302"
                          "0301f407409452a30300000981620202010001ff",
                          "1800409452a303000003080163c003000162c002010161c001"}) {
    const std::string content = absl::HexStringToBytes(hex);
    EXPECT_EQ(Restore(AppendRdbTrailer(content, /*version=*/14)), "+OK");
    EXPECT_EQ(Execute("hpexpiretime a fields 3 a b c"), "[:4000000000000 :-1 :4000000000007]");
    EXPECT_EQ(Execute("hget a c"), "3");
    EXPECT_EQ(Restore(AppendRdbTrailer(content.substr(0, content.size() - 1), /*version=*/14)),
              "-ERR Bad data format");
  }
}

TEST_F(DumpTest, RefusesAnInvalidPayloadWithoutWriting) {
  EXPECT_EQ(Execute("set a old"), "+OK");
  for (const auto& [content, name] :
       {std::pair("\x09\x00"s, "hash zipmap"),
        {"\x17\x01x", "hash listpack with field TTLs of a Redis release candidate"},
        {"\x70", "RDB type 112"}}) {
    EXPECT_EQ(Restore(AppendRdbTrailer(content)),
              fmt::format("-ERR DUMP payload has the unsupported encoding '{}'", name));
  }
  // No type, no string, no member, a missing member, an extra byte, a huge length and a NaN score.
  // Then the content of a legacy string with the checksum of a Redis list.
  for (const std::string& content :
       {"\x01\x00new"s, ""s, "\x00"s, "\x02\x00"s, "\x02\x02\x01x"s, "\x02\x01\x01xy"s,
        "\x00\x81\xff\xff\xff\xff\xff\xff\xff\xff"s, "\x05\x01\x01x\0\0\0\0\0\0\xf8\x7f"s}) {
    EXPECT_EQ(Restore(AppendRdbTrailer(content)), "-ERR Bad data format");
  }
  const auto duplicate =
      ExecuteAll({{"restore", "a", "0", AppendRdbTrailer("\x02\x02\x01x\x01x"), "replace"}});
  EXPECT_EQ(duplicate.error().message, "Bad data format");
  EXPECT_THAT(Restore(AppendRdbTrailer("\x70\x01x"s, 81)), testing::HasSubstr("RDB type 112"));
  EXPECT_THAT(Restore("y" + AppendRdbTrailer("\x00\x01x"s)), testing::HasSubstr("checksum"));
  EXPECT_EQ(Execute("get a"), "old");
}

}  // namespace
}  // namespace pinkv
