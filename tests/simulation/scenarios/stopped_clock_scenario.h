// A shard whose copies can be paused together with both of their clocks, as in a paused VM.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "server/resp/reply_parser.h"
#include "simulation/scenarios/clock_scenario.h"

namespace pinkv {

using Pipeline = std::vector<std::vector<std::string_view>>;

class StoppedClockScenario : public ClockScenario {
 public:
  // There is no failover until etcd is available again.
  explicit StoppedClockScenario(std::string_view name, uint32_t host_count = 0)
      : ClockScenario(name, {.node_count = 3, .shard_count = 1, .host_count = host_count}) {
    RequireEtcdForElections();
    metadata().SetAvailable(false);
  }

  // Pauses the host of `node` with its clocks, and sends `pipeline` just before it resumes. Returns
  // the replies that precede the end of the connection.
  std::vector<std::string> CallAfterPause(SimulatedNode& node, Duration duration,
                                          const Pipeline& pipeline) {
    return simulation().RunTask(client_machine(), PauseAndCall(node, duration, pipeline));
  }

  // Sends `pipeline` to the primary on a new connection.
  std::unique_ptr<Socket> SendPipeline(const Pipeline& pipeline) {
    const ShardRecord& shard = GetShard(GetOwner());
    const Endpoint endpoint = shard.FindMember(shard.primary)->GetClientEndpoint();
    Runtime& runtime = client_machine();
    auto socket =
        simulation().RunTask(client_machine(), runtime.network().Connect(endpoint)).value();
    std::string requests;
    for (const auto& command : pipeline) AppendRequest(requests, command);
    socket->Send(requests);
    return socket;
  }
  std::vector<std::string> WaitForReplies(Socket& socket, size_t reply_count) {
    return simulation().RunTask(client_machine(), ReceiveReplies(socket, reply_count));
  }

  // How long after a pause the other hosts' messages arrive.
  void set_link_delay(Duration delay) { link_delay_ = delay; }
  // Makes the primary one of the two nodes that share a host, and returns the other.
  SimulatedNode& MovePrimaryToSharedHost() {
    std::vector<SimulatedNode*> shared_nodes;
    for (SimulatedNode& node : nodes()) {
      if (node.options().advertised_host == "h0") shared_nodes.push_back(&node);
    }
    if (&GetPrimary() == shared_nodes.at(0)) return *shared_nodes.at(1);
    if (&GetPrimary() != shared_nodes.at(1)) {
      metadata().SetAvailable(true);
      SubmitAdminCommand({"failover", "0", shared_nodes[1]->name()});
      WaitUntil("the primary has moved", [&] { return &GetPrimary() == shared_nodes[1]; });
      RunFor(1s);
      RequireEtcdForElections();
      metadata().SetAvailable(false);
    }
    return *shared_nodes[0];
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
    co_await runtime.Sleep(link_delay_);
    simulation().network().HealLinks();
    co_return co_await ReceiveReplies(*socket, pipeline.size());
  }

  static Task<std::vector<std::string>> ReceiveReplies(Socket& socket, size_t reply_count) {
    std::vector<std::string> replies;
    for (ReplyParser parser; replies.size() < reply_count;) {
      const Result<ReplyView> reply = co_await ReceiveReply(socket, parser);
      if (!reply) break;
      replies.push_back(reply->ToString());
    }
    co_return replies;
  }

  Duration link_delay_ = 1ms;
};

}  // namespace pinkv
