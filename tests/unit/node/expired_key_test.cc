// No copy shows or counts a key after its deadline.
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

class ExpiredKeyTest : public ClientTest {
 protected:
  void RunUntilUnixTime(UnixMillis time) {
    ASSERT_LT(machine_.GetUnixTime(), time);
    simulation_.RunFor(1ms * (time - machine_.GetUnixTime()));
  }

  // Counting these keys takes several steps. Returns their common deadline.
  UnixMillis CreateExpiringKeys(TestClient& client) {
    const UnixMillis deadline = machine_.GetUnixTime() + 3000;
    EXPECT_EQ(
        client.Call(fmt::format(
            "EVAL for\ti=1,5e4\tdo\tredis.call('SET','{{b}}'..i,1,'PXAT',{})end 1 b", deadline)),
        "nil");
    return deadline;
  }
};

TEST_F(ExpiredKeyTest, ReplicaReadUsesTheCurrentTime) {
  TestClient reader = Connect(GetReplica());
  ASSERT_EQ(reader.Call("READONLY"), "OK");
  const UnixMillis deadline = machine_.GetUnixTime() + 100;
  ASSERT_EQ(Connect(GetPrimary()).Call(fmt::format("SET b 1 PXAT {}", deadline)), "OK");
  RunUntilUnixTime(deadline - 8);
  ASSERT_EQ(reader.Call("GET b"), "1");
  RunUntilUnixTime(deadline - 4);
  EXPECT_THAT(reader.Call("PTTL b"), testing::AnyOf("3", "4"));
  RunUntilUnixTime(deadline);
  EXPECT_EQ(reader.Call("GET b"), "nil");
}

TEST_F(ExpiredKeyTest, KeyCountsOmitExpiredKeysWhileTheyAreDeleted) {
  TestClient primary = Connect(GetPrimary());
  TestClient replica = Connect(GetReplica());
  ASSERT_EQ(primary.CallPipeline({"SET b 1 EX 100", "SET c 1"}), (Replies{"OK", "OK"}));
  const UnixMillis deadline = CreateExpiringKeys(primary);
  ASSERT_EQ(replica.Call("DBSIZE"), "50002");
  RunUntilUnixTime(deadline);
  while (machine_.GetUnixTime() < deadline + 300) {
    for (TestClient* client : {&primary, &replica}) {
      ASSERT_EQ(client->CallPipeline({"DBSIZE", "CLUSTER COUNTKEYSINSLOT 3300"}),
                (Replies{"2", "1"}));
    }
  }
  EXPECT_THAT(primary.Call("INFO keyspace"), testing::HasSubstr("keys=2,"));
}

TEST_F(ExpiredKeyTest, KeyCountIsTakenBeforeOrAfterAConcurrentFlush) {
  TestClient writer = Connect(GetPrimary());
  TestClient reader = Connect(GetPrimary());
  ASSERT_EQ(writer.Call("SET b 1"), "OK");
  RunUntilUnixTime(CreateExpiringKeys(writer));
  constexpr int kRequestCount = 20;
  for (int index = 0; index < kRequestCount; ++index) reader.Send("DBSIZE");
  ASSERT_EQ(reader.Receive(), "1");
  ASSERT_EQ(writer.Call("FLUSHALL"), "OK");
  for (int index = 1; index < kRequestCount; ++index) {
    EXPECT_THAT(reader.Receive(), testing::AnyOf("0", "1"));
  }
}

TEST_F(ExpiredKeyTest, KeyCountsIncludeAKeyThatARunningScriptRenews) {
  TestClient writer = Connect(GetPrimary());
  TestClient primary = Connect(GetPrimary());
  TestClient replica = Connect(GetReplica());
  ASSERT_EQ(writer.CallPipeline({"SET b 1 PX 20", "SET {b}other 1 PX 20"}), (Replies{"OK", "OK"}));
  writer.Send("EVAL for\ti=1,5e7\tdo\tend\treturn(redis.call('PERSIST','b')) 1 b");
  simulation_.RunFor(25ms);
  ASSERT_THAT(replica.CallPipeline({"READONLY", "GET b"}).back(), testing::StartsWith("MOVED"));
  primary.Send("DBSIZE");
  EXPECT_EQ(replica.Call("DBSIZE"), "1");
  EXPECT_EQ(primary.Receive(), "1");
  EXPECT_EQ(writer.Receive(), "1");
}

TEST_F(ExpiredKeyTest, WaitingKeyCountOmitsKeysThatExpireMeanwhile) {
  TestClient script_client = Connect(GetPrimary());
  TestClient writer = Connect(GetPrimary());
  TestClient reader = Connect(GetPrimary());
  ASSERT_EQ(writer.Call("SET {b}first 1 PX 10"), "OK");
  script_client.Send("EVAL for\ti=1,1e8\tdo\tend\treturn(redis.call('DEL','b')) 1 b");
  simulation_.RunFor(15ms);
  reader.Send("DBSIZE");
  simulation_.RunFor(3ms);
  ASSERT_EQ(writer.Call("SET {b}second 1 PX 1"), "OK");
  simulation_.RunFor(3ms);
  ASSERT_EQ(writer.Call("SET {b}third 1 PX 1"), "OK");
  EXPECT_THAT(reader.Receive(), testing::AnyOf("0", "1"));
}

TEST_F(ExpiredKeyTest, OverlappingScriptsDoNotStarveAKeyCount) {
  constexpr int kScriptCount = 24;
  for (const Endpoint& endpoint : {GetPrimary(), GetReplica()}) {
    TestClient client = Connect(GetPrimary());
    ASSERT_EQ(client.Call("FLUSHALL"), "OK");
    // One key expires in each millisecond.
    ASSERT_EQ(client.Call("EVAL for\ti=1,5e3\tdo\tredis.call('SET','{b}'..i,1,'PX',i)end 1 b"),
              "nil");
    std::deque<TestClient> writers;
    for (const int loop_count : {7'000'000, 11'000'000, 13'000'000}) {
      writers.push_back(Connect(GetPrimary()));
      for (int index = 0; index < kScriptCount; ++index) {
        writers.back().Send(
            fmt::format("EVAL for\ti=1,{0}\tdo\tend\treturn(redis.call('INCR',KEYS[1])) 1 {{b}}{0}",
                        loop_count));
      }
    }
    simulation_.RunFor(20ms);
    EXPECT_THAT(Connect(endpoint).Call("DBSIZE"), testing::MatchesRegex("[0-9]+"));
    EXPECT_LT(std::stoi(client.Call("GET {b}11000000")), kScriptCount / 2);
    for (TestClient& writer : writers) {
      for (int count = 1; count <= kScriptCount; ++count) {
        ASSERT_EQ(writer.Receive(), std::to_string(count));
      }
    }
  }
}

TEST_F(ExpiredKeyTest, DelayedScriptsShareOnePoll) {
  TestClient client = Connect(GetPrimary());
  ASSERT_EQ(client.Call("EVAL for\ti=1,5e3\tdo\tredis.call('SET','{b}'..i,1,'PX',i)end 1 b"),
            "nil");
  std::deque<TestClient> long_writers;
  for (const int loop_count : {7'000'000, 11'000'000, 13'000'000}) {
    long_writers.push_back(Connect(GetPrimary()));
    for (int index = 0; index < 8; ++index) {
      long_writers.back().Send(fmt::format(
          "EVAL for\ti=1,{0}\tdo\tend\treturn(redis.call('INCR',KEYS[1])) 1 {{b}}{0}", loop_count));
    }
  }
  std::deque<TestClient> delayed_writers;
  for (int index = 0; index < 20; ++index) delayed_writers.push_back(Connect(GetPrimary()));
  simulation_.RunFor(20ms);
  client.Send("DBSIZE");
  const auto& probe_counts = simulation_.probe_counts();
  for (int step = 0; !probe_counts.contains("client.write_delay_polled"); ++step) {
    ASSERT_LT(step, 8000);
    simulation_.RunFor(1ms);
  }
  const MonotonicTime start_time = machine_.Now();
  for (TestClient& writer : delayed_writers)
    writer.Send("EVAL return(redis.call('SET',KEYS[1],1)) 1 c");
  for (TestClient& writer : delayed_writers) EXPECT_EQ(writer.Receive(), "OK");
  const int64_t interval_count = (machine_.Now() - start_time) / 5ms;
  ASSERT_GE(interval_count, 2) << "the scripts were not delayed";
  EXPECT_LE(probe_counts.at("client.write_delay_polled"), interval_count + 2);
}

TEST_F(ExpiredKeyTest, CountOfExpiringKeysNeedsAConfirmedTime) {
  TestClient client = Connect(GetPrimary());
  ASSERT_EQ(client.CallPipeline({"SET b 1 PX 500", "SET c 1"}), (Replies{"OK", "OK"}));
  for (const auto& [host, machine] : node_machines_) machine->JumpWallClock(24h);
  simulation_.RunFor(1s);
  for (const char* command : {"DBSIZE", "CLUSTER COUNTKEYSINSLOT 3300"}) {
    EXPECT_THAT(Connect(GetPrimary()).Call(command), testing::StartsWith("TRYAGAIN"));
  }
}

TEST_F(ExpiredKeyTest, CountOfPersistentKeysNeedsNoConfirmedTime) {
  TestClient client = Connect(GetPrimary());
  ASSERT_EQ(client.Call("SET b 1"), "OK");
  for (const auto& [host, machine] : node_machines_) machine->JumpWallClock(24h);
  simulation_.RunFor(1s);
  EXPECT_EQ(client.Call("DBSIZE"), "1");
}

}  // namespace
}  // namespace pinkv
