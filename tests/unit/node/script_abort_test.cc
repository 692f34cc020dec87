// SCRIPT KILL, the time limit and a failover end a script, also within its last redis.call.
#include "client_fixture.h"
#include "server/scripting/script_engine.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr std::string_view kScript =
    "redis.call('SET', KEYS[1], 1) local operands = {} "
    "for index = 1, 1000 do operands[index] = KEYS[2] end "
    "return redis.pcall('ZUNIONSTORE', KEYS[3], #operands, unpack(operands))";

class ScriptAbortTest : public ClientTest {
 protected:
  // Returns while the script is in its ZUNIONSTORE.
  TestClient StartScript() {
    TestClient client = Connect(GetPrimary());
    std::string command = "ZADD {b}board";
    for (int index = 0; index < 5000; ++index) command += fmt::format(" {0} {0}", index);
    EXPECT_EQ(client.Call(command), "5000");
    std::string request;
    AppendRequest(request,
                  std::vector<std::string_view>{"EVAL", kScript, "3", "b", "{b}board", "{b}union"});
    client.socket().Send(request);
    simulation_.RunFor(2ms);
    return client;
  }
};

TEST_F(ScriptAbortTest, KillEndsTheLastCall) {
  TestClient administrator = Connect(GetPrimary());
  TestClient client = StartScript();
  ASSERT_EQ(administrator.Call("SCRIPT KILL"), "OK");
  EXPECT_THAT(client.Receive(), HasSubstr("killed"));
  EXPECT_EQ(client.Call("EXISTS b {b}union"), "0");
}

TEST_F(ScriptAbortTest, TimeLimitEndsTheLastCall) {
  TestClient client = StartScript();
  // Pausing every node passes the time without a failover.
  for (const auto& [host, machine] : node_machines_) machine->Pause(/*stop_clock=*/false);
  for (Duration elapsed{}; elapsed <= kScriptTimeout; elapsed += 100ms) {
    simulation_.RunFor(100ms);
    for (const auto& [host, machine] : node_machines_) machine->Resume();
    simulation_.RunFor(100us);
    for (const auto& [host, machine] : node_machines_) machine->Pause(/*stop_clock=*/false);
  }
  for (const auto& [host, machine] : node_machines_) machine->Resume();
  EXPECT_THAT(client.Receive(), HasSubstr("time limit"));
  EXPECT_EQ(client.Call("EXISTS b {b}union"), "0");
}

TEST_F(ScriptAbortTest, PauseDoesNotCountAgainstTheTimeLimit) {
  TestClient client = StartScript();
  for (const auto& [host, machine] : node_machines_) machine->Pause(/*stop_clock=*/false);
  simulation_.RunFor(2 * kScriptTimeout);
  for (const auto& [host, machine] : node_machines_) machine->Resume();
  EXPECT_THAT(client.Receive(), testing::AnyOf("5000", testing::StartsWith("MOVED")));
}

TEST_F(ScriptAbortTest, PauseBeyondAFailoverRedirectsTheScript) {
  SimulatedMachine& machine = *node_machines_.at(GetPrimary().host);
  TestClient client = StartScript();
  machine.Pause(/*stop_clock=*/false);
  simulation_.RunFor(2 * kScriptTimeout);
  machine.Resume();
  EXPECT_THAT(client.Receive(), testing::StartsWith("MOVED"));
  EXPECT_EQ(Connect(GetPrimary()).Call("EXISTS b {b}union"), "0");
}

TEST_F(ScriptAbortTest, FailoverAbortsTheReadsThatBlockTheReplicasLog) {
  const ShardRecord shard = GetShard(0);
  const Endpoint primary = GetPrimary();
  std::string request = "READONLY\r\nMULTI\r\nGET b\r\n";
  constexpr std::string_view kLoop = "repeat until false";
  // The first script has no keys, but runs within the block's transaction.
  AppendRequest(request, std::vector<std::string_view>{"EVAL_RO", kLoop, "0"});
  AppendRequest(request, std::vector<std::string_view>{"EVAL_RO", kLoop, "1", "b"});
  std::deque<TestClient> readers;
  for (const Member& member : shard.members) {
    if (member.copy == shard.primary) continue;
    readers.push_back(Connect(member.GetClientEndpoint()));
    readers.back().socket().Send(request + "EXEC\r\n");
  }
  simulation_.RunFor(20ms);
  ASSERT_EQ(Connect(primary).Call("SET b 1"), "OK");
  const MonotonicTime start_time = machine_.Now();
  simulation_.network().IsolateHost(primary.host);
  while (GetPrimary() == primary) simulation_.RunFor(1ms);
  EXPECT_EQ(Connect(GetPrimary()).Call("SET c 1"), "OK");
  EXPECT_LT(machine_.Now() - start_time, 2s);
}

}  // namespace
}  // namespace pinkv
