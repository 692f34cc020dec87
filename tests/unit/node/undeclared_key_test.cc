// Keys that a transaction locks after its start: those of scripts, and the anchors of spills.
#include <ctime>

#include "storage/store/key_locks.h"
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

using testing::Each;

class UndeclaredKeyTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    ASSERT_EQ(Connect(GetPrimary()).Call("SET {b}large " + std::string(8 * kMiB, 'v')), "OK");
    simulation_.RunFor(5s);
  }

  static std::string ListKeys(int key_count) {
    std::string names;
    for (int index = 0; index < key_count; ++index) names += fmt::format(" {{b}}{}", index);
    return names;
  }

  // Lua code that suspends its script for some disk reads.
  const std::string slow_read_ = "for\ti=1,50\tdo\tredis.call('GETRANGE','{b}large',0,0)end\t";
};

// Each script suspends while it holds its declared key, so the queue of that key is never empty.
TEST_F(UndeclaredKeyTest, OpposedScriptsProceed) {
  ASSERT_EQ(Connect(GetPrimary()).Call("SET {b}other " + std::string(8 * kMiB, 'v')), "OK");
  simulation_.RunFor(5s);
  std::deque<TestClient> clients;
  for (int index = 0; index < 8; ++index) {
    clients.emplace_back(simulation_, machine_, GetPrimary())
        .Send(fmt::format("EVAL for\ti=1,10\tdo\tredis.call('GETRANGE',KEYS[1],0,0)end\t"
                          "return(redis.call('EXISTS',ARGV[1])) 1 {}",
                          index % 2 == 0 ? "{b}large {b}other" : "{b}other {b}large"));
  }
  Replies replies;
  for (TestClient& client : clients) replies.push_back(client.Receive());
  EXPECT_THAT(replies, Each("1"));
}

TEST_F(UndeclaredKeyTest, WaitingSlotLockDoesNotRestartARunningScript) {
  TestClient writer = Connect(GetPrimary());
  TestClient reader = Connect(GetPrimary());
  const std::string slow_code = "for\tj=1,20\tdo\t" + slow_read_ + "end\t";
  writer.Send("EVAL " + slow_code + "return(redis.call('INCR','{b}0')) 1 {b}large");
  simulation_.RunFor(1ms);
  EXPECT_EQ(reader.Call("EXISTS" + ListKeys(kMaxLockedKeyCount + 1)), "1");
  EXPECT_EQ(writer.Receive(), "1");
}

TEST_F(UndeclaredKeyTest, ScriptWithManyUndeclaredKeysLocksTheirSlot) {
  TestClient writer = Connect(GetPrimary());
  TestClient reader = Connect(GetPrimary());
  writer.Send("EVAL for\ti=1,9000\tdo\tredis.call('INCR','{b}'..i)end\tfor\tj=1,20\tdo\t" +
              slow_read_ + "end\tredis.call('SET','{b}last','written') 1 b");
  simulation_.RunFor(100ms);
  EXPECT_EQ(reader.Call("MGET {b}last"), "[written]");
  EXPECT_EQ(writer.Receive(), "nil");
  EXPECT_EQ(reader.Call("MGET {b}1 {b}9000"), "[1 1]");
}

TEST_F(UndeclaredKeyTest, UsingEveryDeclaredKeyTakesLinearTime) {
  constexpr int kKeyCount = 100'000;
  TestClient client = Connect(GetPrimary());
  const auto measure_script = [&](std::string_view table, int declared_count) {
    const std::clock_t start = std::clock();
    EXPECT_EQ(client.Call(fmt::format(
                  "EVAL for\ti=1,#{0},1000\tdo\tredis.call('EXISTS',unpack({0},i,i+999))end {1}{2}",
                  table, declared_count, ListKeys(2 * kKeyCount))),
              "nil");
    return std::clock() - start;
  };
  // Both scripts lock the slot and use the same number of keys, but the first finds no declared
  // one.
  const std::clock_t unit = measure_script("ARGV", kMaxLockedKeyCount + 1808);
  EXPECT_LT(measure_script("KEYS", 2 * kKeyCount), 8 * unit);
}

// Simulated time passes at each yield. The key of another slot ends the hashing.
TEST_F(UndeclaredKeyTest, HashingManyLongKeysYields) {
  TestClient client = Connect(GetPrimary());
  const auto measure_script = [&](int foreign_key_index) {
    const MonotonicTime start_time = machine_.Now();
    EXPECT_THAT(client.Call(fmt::format(
                    "EVAL local\tk,t='{{b}}'..('x'):rep(4e4),{{}}for\ti=1,4000\tdo\tt[i]=k\tend\t"
                    "t[{}]='c'redis.call('EXISTS',unpack(t)) 1 b",
                    foreign_key_index)),
                testing::HasSubstr("same slot"));
    return machine_.Now() - start_time;
  };
  const Duration setup_time = measure_script(1);
  EXPECT_GT(measure_script(4000), setup_time + 5ms);
}

class UndeclaredKeyTimeTest : public ClientTest {
 protected:
  // Lua code that sets `time`, and code that runs for some milliseconds.
  const std::string read_time_ = "local\tt=redis.call('TIME')local\ttime=t[1]*1000+t[2]/1000\t";
  const std::string slow_loop_ = "for\ti=1,5e7\tdo\tend\t";
};

TEST_F(UndeclaredKeyTimeTest, ScriptReadsNoWriteThatIsLaterThanItsTime) {
  TestClient writer = Connect(GetPrimary());
  TestClient reader = Connect(GetPrimary());
  const std::string slow_read = slow_loop_ + "local\tlast=redis.call('GET','{b}last')";
  for (const std::string command : {"EVAL ", "EVAL_RO "}) {
    for (const std::string& code : {read_time_ + slow_read, slow_read + read_time_}) {
      reader.Send(command + code + "return(time-last) 1 b");
      simulation_.RunFor(5ms);
      writer.Call("EVAL " + read_time_ + "redis.call('SET',KEYS[1],time) 1 {b}last");
      EXPECT_GE(std::stoll(reader.Receive()), 0) << command << code;
    }
  }
}

TEST_F(UndeclaredKeyTimeTest, ReplicaReportsNoTtlAboveTheWrittenOne) {
  TestClient writer = Connect(GetPrimary());
  TestClient reader = Connect(GetReplica());
  ASSERT_EQ(writer.Call("SET {b}last 1 PX 9000"), "OK");
  ASSERT_EQ(reader.Call("READONLY"), "OK");
  reader.Send("EVAL_RO " + slow_loop_ + "return(redis.call('PTTL','{b}last')) 1 b");
  simulation_.RunFor(5ms);
  ASSERT_EQ(writer.Call("SET {b}last 1 PX 9000"), "OK");
  EXPECT_LE(std::stoll(reader.Receive()), 9000);
}

TEST_F(UndeclaredKeyTimeTest, ScriptWritesNoTimeThatPrecedesARead) {
  TestClient writer = Connect(GetPrimary());
  writer.Send("EVAL " + read_time_ + slow_loop_ +
              "redis.call('SET','{b}last',time)return(time) 1 b");
  simulation_.RunFor(5ms);
  const UnixMillis read_time = machine_.GetUnixTime();
  ASSERT_EQ(Connect(GetPrimary()).Call("GET {b}last"), "nil");
  EXPECT_GE(std::stoll(writer.Receive()), read_time);
}

// Each attempt uses another key, which is written just after its start.
TEST_F(UndeclaredKeyTimeTest, ScriptWhoseKeyDependsOnTheTimeProceeds) {
  TestClient client = Connect(GetPrimary());
  TestClient writer = Connect(GetPrimary());
  const UnixMillis deadline = machine_.GetUnixTime() + 2000;
  client.Send("EVAL " + read_time_ + slow_loop_ +
              "redis.call('GET','{b}'..time)return(redis.call('INCR','{b}finished')) 1 b");
  for (UnixMillis time = machine_.GetUnixTime(); writer.Call("GET {b}finished") == "nil";) {
    ASSERT_LT(time, deadline);
    simulation_.RunFor(1ms);
    std::string command = "MSET";
    while (time < machine_.GetUnixTime()) command += fmt::format(" {{b}}{} 1", time++);
    ASSERT_EQ(writer.Call(command), "OK");
  }
  EXPECT_EQ(client.Receive(), "1");
}

}  // namespace
}  // namespace pinkv
