// Nodes n1 to n3 with two shards on simulated machines, and RESP connections to them.
#pragma once

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/logging.h"
#include "cluster/placement/initialization.h"
#include "node/supervision/node.h"
#include "server/connection/client_session.h"
#include "server/resp/reply_parser.h"
#include "simulation/environment/simulated_metadata.h"
#include "simulation/environment/simulation.h"

namespace pinkv {

using Replies = std::vector<std::string>;

inline constexpr std::string_view kClosed = "(closed)";

// Scalars without their type, null as "nil", and aggregates as "[a b]".
inline std::string FormatReply(ReplyView reply) {
  if (reply.type() == ReplyType::kNull) return "nil";
  if (reply.type() < ReplyType::kArray) return std::string(reply.text());
  Replies elements;
  for (const ReplyView element : reply) elements.push_back(FormatReply(element));
  return fmt::format("[{}]", fmt::join(elements, " "));
}

class TestClient {
 public:
  TestClient(Simulation& simulation, SimulatedMachine& machine, const Endpoint& endpoint)
      : simulation_(simulation),
        machine_(machine),
        socket_(simulation.RunTask(machine, machine.network().Connect(endpoint)).value()) {}

  Socket& socket() { return *socket_; }

  // Spaces separate the arguments of `command`.
  void Send(const std::string& command) {
    const std::vector<std::string> words = absl::StrSplit(command, ' ');
    std::string request;
    AppendRequest(request, std::vector<std::string_view>(words.begin(), words.end()));
    socket_->Send(request);
  }

  std::string Receive() {
    const auto reply = simulation_.RunTask(machine_, ReceiveReply(*socket_, parser_), 2min);
    return reply ? FormatReply(*reply) : std::string(kClosed);
  }

  std::string Call(const std::string& command) { return CallPipeline({command}).front(); }

  Replies CallPipeline(const std::vector<std::string>& commands) {
    for (const std::string& command : commands) Send(command);
    Replies replies(commands.size());
    for (std::string& reply : replies) reply = Receive();
    return replies;
  }

 private:
  Simulation& simulation_;
  SimulatedMachine& machine_;
  std::unique_ptr<Socket> socket_;
  ReplyParser parser_;
};

// Keys "b" (slot 3300) and "c" (slot 7365) are in shard 0, and "a" (slot 15495) is in shard 1.
class ClientTest : public testing::Test {
 protected:
  void SetUp() override {
    SetLogLevel(LogLevel::kOff);
    for (const char* host : {"n1", "n2", "n3"}) {
      Runtime* machine = node_machines_[host] = &simulation_.AddMachine(host);
      const NodeOptions options{.name = host,
                                .data_directory = "/data",
                                .bind_address = host,
                                .advertised_host = host,
                                .memory_bytes = 64 * kMiB,
                                .segment_size_bytes = kMiB,
                                .security = security_};
      Node& node = nodes_.emplace_back(options, std::span(&machine, 1),
                                       [this](Runtime& loop) { return etcd_.CreateClient(loop); });
      node_tasks_.emplace_back(*machine, node.Run());
    }
    ASSERT_TRUE(simulation_.RunTask(
        machine_, InitializeCluster(machine_, *etcd_.CreateClient(machine_), 2, 3)));
    TestClient seed = Connect({"n1", 7000});
    if (security_.RequiresAuthentication()) {
      ASSERT_EQ(seed.Call("AUTH admin " + security_.admin_password.RevealValue()), "OK");
    }
    for (int attempt = 0; !seed.Call("PINKV STATUS").contains(R"("healthy":true)"); ++attempt) {
      ASSERT_LT(attempt, 60) << seed.Call("PINKV STATUS");
      simulation_.RunFor(500ms);
    }
  }

  ShardRecord GetShard(uint32_t shard) {
    ClusterView view;
    view.ApplyChanges(etcd_.List(std::string(kKeyPrefix<ShardRecord>)).entries);
    return view.shards.at({shard}).record;
  }

  Endpoint GetPrimary(uint32_t shard = 0) {
    const ShardRecord record = GetShard(shard);
    return record.FindMember(record.primary)->GetClientEndpoint();
  }

  Endpoint GetReplica() {
    const ShardRecord record = GetShard(0);
    return record.members[record.members[0].copy == record.primary ? 1 : 0].GetClientEndpoint();
  }

  TestClient Connect(const Endpoint& endpoint) { return {simulation_, machine_, endpoint}; }

  // The server's side of the newest connection to `endpoint`, which has had a reply.
  ClientSession& GetNewestSession(const Endpoint& endpoint) {
    for (const Node& node : nodes_) {
      for (const ClientPort* port : node.loops().front()->client_ports) {
        if (port->context.endpoint == endpoint) return *port->sessions.rbegin()->second;
      }
    }
    std::abort();
  }

  // Only the client can still reach `host`.
  void IsolateNode(const std::string& host) {
    simulation_.network().IsolateHost(host);
    simulation_.network().UnblockLink(host, "client");
    simulation_.network().UnblockLink("client", host);
  }

  // The records of the primary on `host` still reach the replicas, which elect a successor.
  void BlockAcknowledgements(const std::string& host) {
    for (const char* other : {"n1", "n2", "n3", "etcd"}) {
      if (other != host) simulation_.network().BlockLink(other, host);
    }
  }

  // Of shard 0.
  void MovePrimary(const Endpoint& target) {
    TestClient administrator = Connect({target.host, 7000});
    administrator.Send("PINKV FAILOVER 0 " + target.host);
    for (int attempt = 0; GetPrimary() != target; ++attempt) {
      ASSERT_LT(attempt, 10'000);
      simulation_.RunFor(1ms);
    }
  }

  static Replies ReceiveReplies(TestClient& client, size_t count) {
    Replies replies(count);
    for (std::string& reply : replies) reply = client.Receive();
    return replies;
  }

  NodeSecurity security_;
  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.AddMachine("client");
  SimulatedMetadata etcd_{simulation_.AddMachine("etcd"), 1};
  std::map<std::string, SimulatedMachine*> node_machines_;
  std::deque<Node> nodes_;
  std::deque<SpawnedTask<Status>> node_tasks_;
};

}  // namespace pinkv
