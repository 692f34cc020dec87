// Requests that a copy executes after both of its clocks have stood still, as in a paused VM.
#include <gmock/gmock.h>

#include "resp/reply_parser.h"
#include "simulation/scenarios/clock_scenario.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

using Pipeline = std::vector<std::vector<std::string_view>>;

class StoppedClockScenario : public ClockScenario {
 public:
  // Without etcd there is no failover.
  explicit StoppedClockScenario(std::string_view name, uint32_t host_count = 0)
      : ClockScenario(name, {.node_count = 3, .shard_count = 1, .host_count = host_count}) {
    metadata().SetAvailable(false);
  }

  // Pauses the host of `node` with its clocks, and sends `pipeline` just before it resumes. Returns
  // the replies that precede the end of the connection.
  std::vector<std::string> CallAfterPause(SimulatedNode& node, Duration duration,
                                          const Pipeline& pipeline) {
    return simulation().RunTask(client_machine(), PauseAndCall(node, duration, pipeline));
  }

 private:
  Task<std::vector<std::string>> PauseAndCall(SimulatedNode& node, Duration duration,
                                              Pipeline pipeline) {
    Runtime& runtime = client_machine();
    const Member member = *GetShard(GetOwner()).FindMember(node.FindCopy(GetOwner())->id);
    const auto socket = (co_await runtime.network().Connect(member.GetClientEndpoint())).value();
    std::vector<SimulatedNode*> paused_nodes;
    std::vector<SimulatedNode*> running_nodes;
    for (SimulatedNode& other : nodes()) {
      const bool shares_host = other.options().advertised_host == node.options().advertised_host;
      (shares_host ? paused_nodes : running_nodes).push_back(&other);
    }
    co_await runtime.Sleep(10ms);
    for (SimulatedNode* paused : paused_nodes) {
      paused->machine().Pause(/*stop_clock=*/true);
      // The other hosts' messages would otherwise reveal the pause before the requests execute.
      for (const SimulatedNode* other : running_nodes) {
        simulation().network().BlockLink(other->name(), paused->name());
      }
    }
    co_await runtime.Sleep(duration - 10ms);
    std::string requests;
    for (const auto& command : pipeline) AppendRequest(requests, command);
    socket->Send(requests);
    co_await runtime.Sleep(10ms);
    for (SimulatedNode* paused : paused_nodes) {
      paused->machine().JumpWallClock(-duration);
      paused->machine().Resume();
    }
    co_await runtime.Sleep(1ms);
    simulation().network().HealLinks();

    std::vector<std::string> replies;
    for (ReplyParser parser; replies.size() < pipeline.size();) {
      const Result<ReplyView> reply = co_await ReceiveReply(*socket, parser);
      if (!reply) break;
      replies.push_back(reply->ToString());
    }
    co_return replies;
  }
};

TEST(StoppedClockScenario, DeadlineFromAnOutdatedTimeIsNotAcknowledged) {
  for (const uint32_t host_count : {2U, 3U}) {
    for (const Duration duration : {1500ms, 10'000ms}) {
      StoppedClockScenario scenario(fmt::format("lock, {}, {} ms", host_count, duration / 1ms),
                                    host_count);
      // The first write does not depend on the time. The second is logged, so it gets no error.
      EXPECT_THAT(
          scenario.CallAfterPause(scenario.GetPrimary(), duration,
                                  {{"SET", "plain", "1"}, {"SET", "lock", "1", "EX", "12"}}),
          ElementsAre(HasSubstr("OK")));
    }
  }
}

TEST(StoppedClockScenario, KeyThatExpiredDuringThePauseIsNotServed) {
  for (const auto& command : Pipeline{{"GET", "session"}, {"KEYS", "s*"}}) {
    StoppedClockScenario scenario(fmt::format("{} after a pause", command.front()));
    scenario.Call({"SET", "session", "session", "EX", "2"});
    EXPECT_THAT(scenario.CallAfterPause(scenario.GetPrimary(), 10s, {command}),
                ElementsAre(testing::Not(HasSubstr("session"))));
    scenario.RunFor(11s);
    scenario.ExpectCartAndWorkingDeadlines();
  }
}

TEST(StoppedClockScenario, LaterWriteDoesNotConfirmAnOutdatedRead) {
  StoppedClockScenario scenario("a read and a write after a pause");
  scenario.Call({"SET", "session", "1", "EX", "2"});
  EXPECT_THAT(scenario.CallAfterPause(scenario.GetPrimary(), 10s,
                                      {{"GET", "session"}, {"SET", "plain", "1"}}),
              IsEmpty());
}

TEST(StoppedClockScenario, TimeCommandIsNotOutdated) {
  for (const bool is_primary : {true, false}) {
    StoppedClockScenario scenario(fmt::format("TIME after a pause, {}", is_primary));
    SimulatedNode& node = is_primary ? scenario.GetPrimary() : scenario.FindReplicaNode();
    const UnixMillis resume_time = scenario.GetTime() + 5000;
    const std::string reply = scenario.CallAfterPause(node, 5s, {{"TIME"}}).at(0);
    if (reply.contains("TRYAGAIN")) continue;
    EXPECT_GE(std::stoll(reply.substr(reply.find_first_of("0123456789"))), resume_time / 1000);
  }
}

TEST(StoppedClockScenario, ReplicaWhoseClocksJumpAheadFailsNoRequest) {
  ClockScenario scenario("a replica with a later clock", {.node_count = 3, .shard_count = 1});
  SimulatedNode& replica = scenario.FindReplicaNode();
  for (int count = 0; count < 5; ++count) {
    ClockScenario::JumpBothClocks(replica, 10s);
    for (const UnixMillis end_time = scenario.GetTime() + 300; scenario.GetTime() < end_time;) {
      ASSERT_THAT(scenario.Call({"SET", "lock", "1", "EX", "12"}), HasSubstr("OK"));
    }
  }
  EXPECT_GE(scenario.GetProbeCount("clock.contradicted_by_stream"), 5);
}

}  // namespace
}  // namespace pinkv
