// Streams. test_differential.py compares their replies with Valkey's.
#include <gmock/gmock.h>

#include "server/commands/rdb_payload.h"
#include "server/commands/stream_id.h"
#include "simulation/environment/seeded_random.h"
#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

using namespace std::string_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class StreamTest : public CommandTest {
 protected:
  StreamTest() { fixture.EnableFormatLevel5(); }

  void ReloadFromDisk() {
    fixture.TakeCheckpoint();
    fixture.Restart();
    fixture.EnableFormatLevel5();
  }

  // Their IDs are "<index>-0", and their values are the index.
  void AddEntries(const std::string& key, size_t begin, size_t end) {
    for (size_t index = begin; index < end;) {
      std::vector<Request> requests;
      for (; index < end && requests.size() < 500; ++index) {
        requests.push_back({"xadd", key, std::to_string(index), "f", std::to_string(index)});
      }
      ASSERT_TRUE(ExecuteAll(std::move(requests)));
    }
  }

  // `content` is the type and the value.
  std::string Restore(std::string content) {
    AppendFixed(content, uint16_t{11});
    AppendFixed(content, ExtendRdbChecksum(0, content));
    return ExecuteRequest({"restore", "r", "0", content, "replace"});
  }
  std::string DumpContent(const std::string& key) {
    const std::string payload = ExecuteRequest({"dump", key});
    return payload.substr(0, payload.size() - sizeof(uint16_t) - kRdbChecksumBytes);
  }
};

// With true, each line reads the disk.
class StreamScriptTest : public StreamTest, public testing::WithParamInterface<bool> {
  void FinishScriptLine(const Request& /*request*/) override {
    if (GetParam()) ReloadFromDisk();
  }
};
INSTANTIATE_TEST_SUITE_P(, StreamScriptTest, testing::Bool());

TEST(StreamKeyTest, OrdersLikeItsId) {
  SeededRandom random(1);
  const auto draw_part = [&] {
    return random.DrawBits() >> random.DrawBelow(64) >> random.DrawBelow(2);
  };
  for (int round = 0; round < 10'000; ++round) {
    const StreamId first{draw_part(), draw_part()};
    const StreamId second{random.DrawBool(0.5) ? first.millis : draw_part(), draw_part()};
    ASSERT_EQ(DecodeStreamKey(EncodeStreamKey(first)), first);
    ASSERT_EQ(EncodeStreamKey(first) <=> EncodeStreamKey(second), first <=> second);
  }
}

TEST_P(StreamScriptTest, EmptyStreamKeepsItsKeyAndLastId) {
  CheckScript(R"(
    xadd s nomkstream 5 a b => nil
    xadd s 5 a b => 5-0
    xadd s 5-* c d e f => 5-1
    xrevrange s + - => [[5-1 [c d e f]] [5-0 [a b]]]
    xdel s 5-1 5-1 9 => :1
    xtrim s maxlen 0 => :1
    xlen s => :0
    type s => +stream
    object encoding s => stream
    xadd s 5-1 a b => -ERR The ID specified in XADD is equal or smaller than the target stream top item
    rename s t => +OK
    copy t u => :1
    xadd u 5-* a b => 5-2
    xadd t 5-* c d => 5-2
    xread streams t u absent 0 5-1 0 => [[t [[5-2 [c d]]]] [u [[5-2 [a b]]]]]
    del t => :1
    xadd t 1 a b => 1-0
  )");
}

TEST_P(StreamScriptTest, GroupsKeepTheirOwnPendingEntries) {
  AddEntries("s", 1, 6);
  CheckScript(R"(
    xgroup create s g 0 => +OK
    xgroup create s "" 3 => +OK
    xreadgroup group g a count 2 streams s > => [[s [[1-0 [f 1]] [2-0 [f 2]]]]]
    xreadgroup group g b count 2 streams s > => [[s [[3-0 [f 3]] [4-0 [f 4]]]]]
    xreadgroup group "" a streams s s > > => [[s [[4-0 [f 4]] [5-0 [f 5]]]]]
    xack s g 4 4 5 => :1
    xdel s 2 => :1
    xreadgroup group g a streams s 0 => [[s [[1-0 [f 1]] [2-0 nil]]]]
    xpending s g => [:3 1-0 3-0 [[a 2] [b 1]]]
    xautoclaim s g c 0 0 count 2 justid => [3-0 [1-0] [2-0]]
    xclaim s g c 0 3 5 force => [[3-0 [f 3]] [5-0 [f 5]]]
    xreadgroup group g a streams s > => [[s [[5-0 [f 5]]]]]
    xpending s g => [:3 1-0 5-0 [[a 1] [c 2]]]
    xgroup delconsumer s g c => :2
    xpending s g => [:1 5-0 5-0 [[a 1]]]
    xgroup destroy s g => :1
    xgroup create s g $ => +OK
    xpending s g => [:0 nil nil nil]
    xinfo consumers s g => []
    xpending s "" => [:2 4-0 5-0 [[a 2]]]
  )");
}

TEST_F(StreamTest, GeneratedIdFollowsALastIdThatIsAheadOfTheTime) {
  const std::string id = Execute("xadd s * a b");
  EXPECT_EQ(id, fmt::format("{}-0", fixture.store().logged_time()));
  CheckScript(R"(
    xsetid s 99999999999999-18446744073709551615 => +OK
    xadd s * a b => 100000000000000-0
    xadd s * a b => 100000000000000-1
    xadd s 18446744073709551615-18446744073709551615 a b => 18446744073709551615-18446744073709551615
    xadd s * a b => -ERR The stream has exhausted the last possible ID, unable to add more items
    xread streams s $ => nil
  )");
}

TEST_F(StreamTest, ClaimsWaitForTheIdleTime) {
  AddEntries("s", 1, 3);
  Execute("xgroup create s g 0");
  Execute("xreadgroup group g a count 1 streams s >");
  fixture.simulation().RunFor(10s);
  Execute("xreadgroup group g a count 1 streams s >");
  CheckScript(R"(
    xpending s g idle 20000 - + 5 => []
    xclaim s g b 20000 1 2 => []
    xautoclaim s g b 5000 0 justid => [0-0 [1-0] []]
    xautoclaim s g c 5000 0 justid => [0-0 [] []]
  )");
}

TEST_F(StreamTest, ApproximateTrimmingRemovesWholeNodes) {
  AddEntries("s", 1, 451);
  CheckScript(R"(
    xtrim s maxlen ~ 351 => :0
    xtrim s maxlen ~ 0 limit 99 => :0
    xtrim s maxlen ~ 0 limit 199 => :100
    xtrim s minid ~ 350 => :200
    xtrim s maxlen ~ 0 => :150
  )");
  for (int index = 0; index < 4; ++index) {
    ExecuteRequest({"xadd", "s", "maxlen", "~", "2", "*", "f", std::string(5000, 'v')});
  }
  EXPECT_EQ(Execute("xlen s"), ":2");
}

TEST_F(StreamTest, UserErrorOfALaterKeyDeliversNothing) {
  AddEntries("s", 1, 3);
  Execute("xgroup create s g 0");
  EXPECT_THAT(Execute("xreadgroup group g a streams s absent > >"), StartsWith("-NOGROUP"));
  EXPECT_THAT(
      ExecuteRequest({"xreadgroup", "group", "g", std::string(70'000, 'c'), "streams", "s", ">"}),
      HasSubstr("exceeds the limit of 65536 bytes"));
  EXPECT_EQ(Execute("xinfo groups s"),
            "[[name g consumers :0 pending :0 last-delivered-id 0-0 entries-read nil lag :2]]");
}

TEST_F(StreamTest, IsRefusedBelowFormatLevel5) {
  fixture.store().context().is_format_level_5_enabled = false;
  for (const char* line : {"xadd s maxlen 0 * a b", "xgroup create s g 0 mkstream"}) {
    EXPECT_THAT(Execute(line), HasSubstr("needs format level 5"));
  }
  EXPECT_EQ(Execute("exists s"), ":0");
}

TEST_F(StreamTest, QueueDrainsOnAFullNode) {
  AddEntries("s", 1, 4);
  Execute("xgroup create s g 0");
  fixture.store().SetIndexMemoryExhausted(true);
  EXPECT_THAT(Execute("xadd s * a b"), HasSubstr("memory limit"));
  CheckScript(R"(
    xreadgroup group g a streams s > => [[s [[1-0 [f 1]] [2-0 [f 2]] [3-0 [f 3]]]]]
    xautoclaim s g b 0 0 justid => [0-0 [1-0 2-0 3-0] []]
    xack s g 1 2 3 => :3
    xdel s 1 => :1
    xtrim s maxlen 0 => :2
  )");
  fixture.simulation().RunFor(1s);
  EXPECT_EQ(Execute("xreadgroup group g a streams s >"), "nil");
  EXPECT_THAT(Execute("xinfo consumers s g"), Not(HasSubstr("idle :0")));
  EXPECT_THAT(ExecuteAll({ParseRequest("xdel s 2"), ParseRequest("xadd s * a b")}).error().message,
              HasSubstr("memory limit"));
}

TEST_F(StreamTest, LargeStreamIsCopiedRestoredAndRemovedBeyondTheTransactionLimit) {
  AddEntries("s", 1, 150'001);
  Execute("xgroup create s g 0");
  for (const char* consumer : {"a", "a", "a", "a", "b"}) {
    ExecuteRequest({"xreadgroup", "group", "g", consumer, "count", "30000", "streams", "s", ">"});
  }
  ReloadFromDisk();
  const std::string content = DumpContent("s");
  EXPECT_EQ(Restore(content), "+OK");
  EXPECT_EQ(Execute("copy r c"), ":1");
  ReloadFromDisk();
  EXPECT_TRUE(DumpContent("c") == content);
  CheckScript(R"(
    xpending c g => [:150000 1-0 150000-0 [[a 120000] [b 30000]]]
    xgroup delconsumer c g a => :120000
    xpending c g => [:30000 120001-0 150000-0 [[b 30000]]]
    xgroup destroy r g => :1
    xtrim r minid 149999 => :149998
    xrange r - + => [[149999-0 [f 149999]] [150000-0 [f 150000]]]
  )");
}

TEST_F(StreamTest, ConsumerOfALargeBacklogGetsAPartInsteadOfAnError) {
  AddEntries("s", 1, 70'001);
  Execute("xgroup create s g 0");
  EXPECT_THAT(Execute("xreadgroup group g a streams s s > >"),
              EndsWith("[32768-0 [f 32768]]]] [s [[32769-0 [f 32769]]]]]"));
  EXPECT_THAT(Execute("xreadgroup group g a streams s >"), EndsWith("[65537-0 [f 65537]]]]]"));
  EXPECT_THAT(Execute("xreadgroup group g a streams s 0"), EndsWith("[32768-0 [f 32768]]]]]"));
  EXPECT_THAT(Execute("xautoclaim s g b 0 0 count 100000 justid"), StartsWith("[32769-0 [1-0 "));
  EXPECT_EQ(Execute("xpending s g"), "[:65537 1-0 65537-0 [[a 32769] [b 32768]]]");
}

// Two entries, of which XNACK has released the first from the consumer "c". From Redis 8.8.
const std::string kReleasedEntryPayload =
    "\x1b\x01\x10\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x01((\0\0\0\x0f\0\x02\x01\0\x01\x01\x01\x81"
    "a\x02\0\x01\x02\x01\0\x01\0\x01\x81"
    "b\x02\x04\x01\x02\x01\x01\x01\0\x01\x81"
    "b\x02\x04\x01\xff\x02\x02\x01\x01\x01\0\0\x02\x01\x01g\x02\x01\x02\x02"
    "\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\0\x01"
    "\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\x01Mz\xe8\xfd\xa2\x01\0\0\x01\x01\x01"
    "cMz\xe8\xfd\xa2\x01\0\0Mz\xe8\xfd\xa2\x01\0\0\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\x01"
    "\x01\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x01@d@d\0\0\0"s;
// One entry, added with IDMP. From Redis 8.8.
const std::string kProducerPayload =
    "\x1b\x01\x10\0\0\x01\xa2\xfd\xe8zn\0\0\0\0\0\0\0\0\x1d\x1d\0\0\0\n\0\x01\x01\0\x01\x01\x01"
    "\x81k\x02\0\x01\x02\x01\0\x01\0\x01\x81v\x02\x04\x01\xff\x01\x81\0\0\x01\xa2\xfd\xe8zn\0"
    "\x81\0\0\x01\xa2\xfd\xe8zn\0\0\0\x01\0@d@d\x01\x04prod\x01\x04iid1\x81\0\0\x01\xa2\xfd\xe8zn"
    "\0\x01\0"s;
// One entry, and a group that has read it without acknowledgements. In the form of Redis 5 and 6.
const std::string kBasicPayload =
    "\x0f\x01\x10\0\0\0\0\0\0\0\x05\0\0\0\0\0\0\0\0\x1d\x1d\0\0\0\n\0\x01\x01\0\x01\x01\x01"
    "\x81k\x02\0\x01\x02\x01\0\x01\0\x01\x81v\x02\x04\x01\xff\x01\x05\0"
    "\x01\x01g\x05\0\0\x01\x01"
    "c\x07\0\0\0\0\0\0\0\0"s;

TEST_F(StreamTest, RestoresTheEncodingsOfOtherVersions) {
  EXPECT_EQ(Restore(kReleasedEntryPayload), "+OK");
  EXPECT_EQ(Execute("xpending r g"), R"([:2 1-1 2-1 [["" 1] [c 1]]])");
  EXPECT_EQ(Execute("xautoclaim r g d 1000 0 count 1"), "[2-1 [[1-1 [a b]]] []]");
  EXPECT_EQ(Restore(kProducerPayload), "+OK");
  EXPECT_EQ(Execute("xrange r - +"), "[[1799556201070-0 [k v]]]");
  EXPECT_EQ(Restore(kBasicPayload), "+OK");
  EXPECT_THAT(
      Execute("xinfo stream r full"),
      HasSubstr("entries-added :1 recorded-first-entry-id 5-0 entries [[5-0 [k v]]] groups "
                "[[name g last-delivered-id 5-0 entries-read :1 lag :0 pel-count :0 pending "
                "[] consumers [[name c seen-time :7 active-time :7"));
}

TEST_F(StreamTest, EditedPayloadIsRefusedOrGivesAConsistentStream) {
  SeededRandom random(1);
  int accepted_count = 0;
  for (int round = 0; round < 4000; ++round) {
    std::string content =
        random.DrawOneOf({kReleasedEntryPayload, kProducerPayload, kBasicPayload});
    for (uint64_t count = random.DrawBetween(1, 3); count > 0; --count) {
      const size_t offset = random.DrawBetween(1, content.size() - 1);
      const auto byte =
          static_cast<char>(random.DrawBool(0.5) ? random.DrawBelow(4) : random.DrawBits());
      content.replace(offset, random.DrawBool(0.9), random.DrawBool(0.9), byte);
    }
    Execute("set r old");
    if (const std::string reply = Restore(content); reply != "+OK") {
      ASSERT_THAT(reply, StartsWith("-ERR "));
      ASSERT_EQ(Execute("get r"), "old");
      continue;
    }
    ++accepted_count;
    const std::string normalized = DumpContent("r");
    ASSERT_EQ(Restore(normalized), "+OK") << round;
    ASSERT_EQ(DumpContent("r"), normalized) << round;
    for (const char* line :
         {"xadd r * a b", "xreadgroup group g c streams r >", "xautoclaim r g d 0 0",
          "xinfo stream r full", "xgroup delconsumer r g d"}) {
      ASSERT_TRUE(ExecuteAll({ParseRequest(line)})) << round << ": " << line;
    }
  }
  EXPECT_GT(accepted_count, 200);
}

}  // namespace
}  // namespace pinkv
