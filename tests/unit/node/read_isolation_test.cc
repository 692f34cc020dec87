// Reads that run outside a single-command transaction: key counts, scans, EXEC and scripts.
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

using ReadIsolationTest = ClientTest;

// The primary receives the confirmation of the reads and the commit of the write in one turn.
TEST_F(ReadIsolationTest, KeyCountsIncludeAllOrNoneOfALargeWrite) {
  std::string write = "MSET";
  for (int index = 0; index < 10'000; ++index) write += fmt::format(" {{b}}{} 1", index);
  TestClient shard_reader = Connect(GetPrimary());
  TestClient slot_reader = Connect(GetPrimary());
  TestClient writer = Connect(GetPrimary());
  for (const char* host : {"n1", "n2", "n3"})
    simulation_.network().BlockLink(host, GetPrimary().host);
  shard_reader.Send("DBSIZE");
  slot_reader.Send("CLUSTER COUNTKEYSINSLOT 3300");
  simulation_.RunFor(5ms);
  writer.Send(write);
  simulation_.RunFor(50ms);
  SimulatedMachine& primary = *node_machines_.at(GetPrimary().host);
  primary.Pause();
  simulation_.network().HealLinks();
  simulation_.RunFor(250ms);
  primary.Resume();
  EXPECT_EQ(writer.Receive(), "OK");
  EXPECT_THAT((Replies{shard_reader.Receive(), slot_reader.Receive()}),
              testing::Each(testing::AnyOf("0", "10000")));
}

// Large values are read one at a time, so most keys are deleted while their read waits.
TEST_F(ReadIsolationTest, ScanSkipsLargeKeysThatAreDeletedWhileItReads) {
  TestClient writer = Connect(GetPrimary());
  TestClient reader = Connect(GetPrimary());
  std::string deletion = "DEL";
  for (int index = 0; index < 16; ++index) {
    ASSERT_EQ(writer.Call(fmt::format("SET {{b}}{} {}", index, std::string(2 * kMiB, 'v'))), "OK");
    deletion += fmt::format(" {{b}}{}", index);
  }
  simulation_.RunFor(5s);
  reader.Send("SCAN 0 COUNT 100");
  simulation_.RunFor(1ms);
  ASSERT_EQ(writer.Call(deletion), "16");
  EXPECT_THAT(reader.Receive(), testing::StartsWith("[0 [{b}"));
}

TEST_F(ReadIsolationTest, ScriptDoesNotSeeAKeyTogetherWithAWriteThatFollowedItsExpiry) {
  TestClient writer = Connect(GetPrimary());
  TestClient reader = Connect(GetPrimary());
  ASSERT_EQ(writer.Call("SET {b}large " + std::string(16 * kMiB, 'v')), "OK");
  simulation_.RunFor(5s);
  ASSERT_EQ(writer.Call("SET b 1 PX 10"), "OK");
  // The disk reads suspend the script for about 22 ms.
  reader.Send(
      "EVAL_RO for\ti=1,100\tdo\tredis.call('GETRANGE','{b}large',0,0)end\t"
      "return{redis.call('EXISTS','b'),redis.call('EXISTS','{b}later')} 1 b");
  simulation_.RunFor(11ms);
  ASSERT_EQ(writer.Call("GET b"), "nil");
  ASSERT_EQ(writer.Call("SET {b}later 1"), "OK");
  EXPECT_EQ(reader.Receive(), "[0 1]");
}

// No write is pending, so only the confirmation of the epoch can hold these replies.
TEST_F(ReadIsolationTest, IsolatedPrimaryAnswersNoKindOfRead) {
  ASSERT_EQ(Connect(GetPrimary()).Call("SET b 1"), "OK");
  std::deque<TestClient> readers;
  ASSERT_EQ(readers.emplace_back(simulation_, machine_, GetPrimary())
                .CallPipeline({"WATCH b", "MULTI", "GET b"})
                .back(),
            "QUEUED");
  ASSERT_EQ(readers.emplace_back(simulation_, machine_, GetPrimary())
                .CallPipeline({"MULTI", "GET b"})
                .back(),
            "QUEUED");
  for (const char* host : {"n1", "n2", "n3"})
    simulation_.network().BlockLink(GetPrimary().host, host);
  for (TestClient& reader : readers) reader.Send("EXEC");
  for (const char* command :
       {"GET b", "GET c", "HLEN b", "SETNX b 2", "DBSIZE", "SCAN 0", "KEYS *", "RANDOMKEY",
        "EVAL_RO return(redis.call('GET','b')) 1 b", "EVAL error(redis.call('GET','b')) 1 b"}) {
    readers.emplace_back(simulation_, machine_, GetPrimary()).Send(command);
  }
  // A watched block is aborted instead of refused.
  EXPECT_EQ(readers.front().Receive(), "nil");
  readers.pop_front();
  for (TestClient& reader : readers) {
    EXPECT_THAT(reader.Receive(), testing::ContainsRegex("^(CLUSTERDOWN|TRYAGAIN|MOVED) "));
  }
}

}  // namespace
}  // namespace pinkv
