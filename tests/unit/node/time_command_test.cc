// TIME on a copy's port is the agreed time, or an error.
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

using TimeCommandTest = ClientTest;

TEST_F(TimeCommandTest, WrongClockIsNotReportedAfterAPause) {
  SimulatedMachine& replica = *node_machines_.at(GetReplica().host);
  replica.JumpWallClock(-24h);
  const std::vector<std::string> pipelines[] = {
      {"TIME"}, {"MULTI", "TIME", "EXEC"}, {"EVAL_RO return(redis.call('TIME')) 0"}};
  for (const auto& commands : pipelines) {
    TestClient client = Connect(GetReplica());
    simulation_.RunFor(3s);
    replica.Pause(/*stop_clock=*/false);
    for (const std::string& command : commands) client.Send(command);
    simulation_.RunFor(1s);
    replica.Resume();
    for (size_t index = 1; index < commands.size(); ++index) client.Receive();
    const std::string reply = client.Receive();
    const int64_t seconds = std::stoll(reply.substr(reply.find_first_not_of('[')));
    EXPECT_LE(std::abs(seconds - machine_.GetUnixTime() / 1000), 1) << commands.back();
  }
}

TEST_F(TimeCommandTest, UnconfirmedTimeIsAnError) {
  TestClient client = Connect(GetPrimary());
  for (const auto& [host, machine] : node_machines_) machine->JumpWallClock(24h);
  simulation_.RunFor(1s);
  EXPECT_THAT(client.Call("TIME"), StartsWith("TRYAGAIN"));
  EXPECT_THAT(client.CallPipeline({"MULTI", "TIME", "EXEC"}).back(), HasSubstr("[ERR"));
  EXPECT_THAT(client.CallPipeline({"MULTI", "INCR b", "TIME", "EXEC"}).back(),
              StartsWith("TRYAGAIN"));
  EXPECT_EQ(Connect(GetPrimary()).Call("GET b"), "nil");
}

TEST_F(TimeCommandTest, RequestsWithoutAQuorumFailWithinTheRoutingTimeout) {
  const std::pair<std::vector<std::string>, std::string> cases[] = {
      {{"GET b"}, "TRYAGAIN"},
      {{"GET b", "GET c"}, "TRYAGAIN"},
      {{"MULTI", "GET b", "PING", "EXEC"}, "TRYAGAIN"},
      {{"SET b 1 EX 9", "SET c 1 EX 9"}, "TRYAGAIN"},
      {{"GET b"}, "TRYAGAIN"},
      {{"TIME"}, "TRYAGAIN"},
      {{"MULTI", "TIME", "EXEC"}, "[ERR"},
      {{"EVAL return(redis.call('TIME')) 0"}, "ERR"}};
  for (const auto& [host, machine] : node_machines_) {
    if (host != GetPrimary().host) machine->Pause(/*stop_clock=*/false);
  }
  const MonotonicTime start_time = machine_.Now();
  std::deque<TestClient> clients;
  for (const auto& [commands, expected_prefix] : cases) {
    clients.push_back(Connect(GetPrimary()));
    for (const std::string& command : commands) clients.back().Send(command);
    simulation_.RunFor(5ms);
  }
  for (const auto& [commands, expected_prefix] : cases) {
    for (size_t index = 1; index < commands.size(); ++index) clients.front().Receive();
    EXPECT_THAT(clients.front().Receive(), StartsWith(expected_prefix)) << commands.front();
    EXPECT_LT((machine_.Now() - start_time) / 1ms, 9000) << commands.front();
    clients.pop_front();
  }
}

}  // namespace
}  // namespace pinkv
