// Atomicity, limits, disk reads and yielding.
#include <gmock/gmock.h>

#include "server/commands/member.h"
#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

std::string AppendChecksum(std::string payload) {
  AppendFixed(payload, ComputeChecksum(payload));
  return payload;
}

TEST_F(CommandTest, UserErrorChangesNothingAndKeepsTheTransaction) {
  AddMembers(ValueType::kSortedSet, "z", 0, 200);
  EXPECT_EQ(ExecuteAll({{"incr", "a"}, ParseRequest("zadd z 9 m1 x m2"), {"zscore", "z", "m1"}}),
            "[:1 -ERR value is not a valid float 1]");
  EXPECT_EQ(Execute("get a"), "1");
}

TEST_F(CommandTest, ExceededLimitRollsBackTheTransaction) {
  AddMembers(ValueType::kSet, "s", 0, 200);
  const std::string longest_name(kMaxMemberNameBytes, 'x');
  const auto replies = ExecuteAll({{"set", "a", "1"}, {"sadd", "s", "new", longest_name + "x"}});
  EXPECT_EQ(replies.error().code, ErrorCode::kLimitExceeded);
  EXPECT_EQ(Execute("exists a"), ":0");
  EXPECT_EQ(ExecuteRequest({"sadd", "s", "new", longest_name}), ":2");
}

TEST_F(CommandTest, EachLimitOfAnArgumentRollsBackTheTransaction) {
  uses_format_level_5 = true;
  AddMembers(ValueType::kSet, "set", 0, 1);
  ASSERT_EQ(Execute("setrange text 5000 x"), ":5001");
  const std::string long_name(kMaxKeyBytes + 1, 'x');
  const std::string long_score = "1." + std::string(16 * kKiB, '0');
  Request many_options{"zadd", "scores"};
  many_options.insert(many_options.end(), 17'000, "ch");
  many_options.insert(many_options.end(), {"1", "member"});
  const Request requests[] = {
      {"set", long_name, "1"},
      {"setrange", "text", std::to_string(kMaxValueBytes), "x"},
      {"setbit", "bits", std::to_string(8 * kMaxValueBytes), "1"},
      {"bitfield", "bits", "set", "u8", std::to_string(8 * kMaxValueBytes), "1"},
      {"sscan", "set", "0", "match", std::string(kMaxPatternBytes + 1, '*')},
      {"srandmember", "set", "-2000000"},
      {"lcs", "text", "text"},
      {"zadd", "scores", long_score, "member"},
      {"zcount", "scores", "0", long_score},
      {"xgroup", "create", "stream", long_name, "0", "mkstream"},
      many_options};
  for (const Request& request : requests) {
    const auto replies = ExecuteAll({{"decr", "balance"}, request});
    EXPECT_TRUE(!replies && replies.error().code == ErrorCode::kLimitExceeded) << request.front();
    EXPECT_EQ(Execute("del balance"), ":0") << request.front();
  }
}

TEST_F(CommandTest, SizeLimitsGiveClearErrors) {
  EXPECT_THAT(ExecuteRequest({"get", std::string(kMaxKeyBytes + 1, 'k')}), HasSubstr("key of"));
  EXPECT_THAT(Execute(fmt::format("setrange a {} x", kMaxValueBytes)), HasSubstr("maximum"));
  EXPECT_EQ(Execute("setrange a 5000 x"), ":5001");
  EXPECT_THAT(Execute("lcs a a"), HasSubstr("table cells"));
  EXPECT_EQ(ExecuteRequest({"hset", "h", "field", std::string(kMiB, 'x')}), ":1");
  EXPECT_THAT(Execute("hscan h 0 match " + std::string(kMaxPatternBytes + 1, '*')),
              HasSubstr("pattern exceeds"));
  EXPECT_THAT(Execute("hrandfield h -2000000"), HasSubstr("out of range"));
  EXPECT_THAT(Execute("hrandfield h -1000000 withvalues"), HasSubstr("reply exceeds the limit"));
}

TEST_F(CommandTest, ExpiredCollectionIsAbsent) {
  AddMembers(ValueType::kHash, "h", 0, 200);
  EXPECT_EQ(ExecuteAll({{"pexpire", "h", "1500"}, {"pttl", "h"}}), "[:1 :1500]");
  EXPECT_EQ(ExecuteAll({{"psetex", "a", "9000", "1"}, {"ttl", "a"}}), "[+OK :9]");
  fixture.simulation().RunFor(2s);
  CheckScript(R"(
    hset h m1 new => :1
    hgetall h => [m1 new]
    ttl h => :-1
    ttl a => :7
  )");
}

TEST_F(CommandTest, BlindWritesReadNoValue) {
  const std::string value(16 * kKiB, 'x');
  EXPECT_EQ(ExecuteRequest({"mset", "a", value, "b", value, "c", value}), "+OK");
  fixture.TakeCheckpoint();
  fixture.Restart();
  const auto get_read_bytes = [this] { return fixture.machine().disk().counters().read_bytes; };
  const uint64_t initial_read_bytes = get_read_bytes();
  CheckScript(R"(
    set a 1 xx keepttl => +OK
    del b => :1
    expire c 100 => :1
  )");
  EXPECT_EQ(get_read_bytes(), initial_read_bytes);
  EXPECT_EQ(Execute("get c"), value);
  EXPECT_GT(get_read_bytes(), initial_read_bytes);
}

TEST_F(CommandTest, LongCommandsLetOtherKeysProceed) {
  AddMembers(ValueType::kSortedSet, "z", 0, 3000);
  const std::string long_text(kMaxMemberNameBytes, 'a');
  EXPECT_EQ(ExecuteRequest({"sadd", "s", long_text}), ":1");
  EXPECT_EQ(ExecuteRequest({"set", "large", std::string(4 * kBytesPerStep, 'x')}), "+OK");
  for (const char* line :
       {"get large", "getrange large 1 -2", "dump large", "sscan s 0 match *aaaab", "zrange z 0 -1",
        "zunion 1 z", "zintercard 1 z", "zrandmember z -99"}) {
    Execute(line);  // Fills the cache, so that only a yield can suspend the command.
    std::vector<std::string> completed_lines;
    const auto run_line = [&](std::string text) -> Task<> {
      EXPECT_TRUE(co_await RunTransaction({ParseRequest(text)}));
      completed_lines.push_back(std::move(text));
    };
    fixture.scope().Spawn(run_line(line));
    fixture.scope().Spawn(run_line("get other"));
    ASSERT_TRUE(fixture.simulation().RunUntil([&] { return completed_lines.size() == 2; }, 1s));
    EXPECT_THAT(completed_lines, testing::ElementsAre("get other", line));
  }
}

TEST_F(CommandTest, LongValueIsReturnedWholeFromEveryTier) {
  std::string value;
  for (int index = 0; value.size() < 5 * kBytesPerStep; ++index) value += std::to_string(index);
  EXPECT_TRUE(ExecuteAll({{"set", "a", value}, {"get", "a"}}) == fmt::format("[+OK {}]", value));
  for (int tier = 0; tier < 3; ++tier) {
    EXPECT_TRUE(Execute("getrange a 7 -2") == value.substr(7, value.size() - 8)) << tier;
    EXPECT_TRUE(Execute("mget a a") == fmt::format("[{0} {0}]", value)) << tier;
    tier == 0 ? fixture.TakeCheckpoint() : fixture.Restart();
  }
}

TEST_F(CommandTest, RestoreValidatesALegacyPayloadBeforeWriting) {
  EXPECT_EQ(Execute("set a old"), "+OK");
  const auto restore = [this](const std::string& payload) {
    return ExecuteRequest({"restore", "a", "9000000000000", payload, "replace", "absttl"});
  };
  const std::string valid_payload = AppendChecksum("\x01\x00new"s);
  for (const std::string& payload : {""s, valid_payload + "x", AppendChecksum("\x02\x00new"s)}) {
    EXPECT_EQ(restore(payload), "-ERR DUMP payload version or checksum are wrong");
  }
  // An unknown type, an empty set, a truncated member and a NaN score.
  for (const char* content :
       {"\x01\x09x", "\x01\x02", "\x01\x02\x01x\x05y", "\x01\x03\x01x\x02\xf8\x7f"}) {
    EXPECT_EQ(restore(AppendChecksum(content)), "-ERR Bad data format");
  }
  EXPECT_THAT(ExecuteRequest({"restore", "a", "0", valid_payload}), HasSubstr("BUSYKEY"));
  EXPECT_EQ(Execute("get a"), "old");
  EXPECT_EQ(restore(valid_payload), "+OK");
  EXPECT_EQ(Execute("get a"), "new");
  EXPECT_EQ(Execute("expiretime a"), ":9000000000");
}

}  // namespace
}  // namespace pinkv
