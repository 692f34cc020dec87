// What a node tells clients about the topology, with and without etcd.
#include <gmock/gmock.h>

#include "cluster/election/primary_load_graph.h"
#include "cluster/metadata/json.h"
#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;
using testing::Not;

class TopologyScenario : public Scenario {
 public:
  explicit TopologyScenario(std::string_view name, uint32_t shard_count = 1)
      : Scenario(name, {.shard_count = shard_count, .loops_per_node = 2}) {}

  std::string CallSeed(SimulatedNode& node, std::vector<std::string_view> command) {
    return CallEndpoint(node.GetSeedEndpoint(), std::move(command));
  }

  // Unlike CallCopy, it returns a long string whole.
  std::string CallEndpoint(const Endpoint& endpoint, std::vector<std::string_view> command) {
    const auto call = [&]() -> Task<Result<std::string>> {
      CO_ASSIGN_OR_RETURN(const auto socket, co_await client_machine().network().Connect(endpoint));
      std::string request;
      AppendRequest(request, command);
      socket->Send(request);
      ReplyParser parser;
      CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
      co_return reply.text().empty() ? reply.ToString() : std::string(reply.text());
    };
    return simulation().RunTask(client_machine(), call()).value();
  }

  // As CLUSTER NODES lists the primary.
  std::string DescribePrimary() {
    const ShardRecord& shard = GetShard({0});
    const Member& primary = *shard.FindMember(shard.primary);
    return fmt::format("{}@{} master", primary.GetClientEndpoint().ToString(), primary.peer_port);
  }
};

TEST(TopologyReplyScenario, NodeWithoutEtcdLearnsOfAFailoverFromOtherNodes) {
  TopologyScenario scenario("seed without etcd");
  SimulatedNode& seed = scenario.FindSpareNode();
  const std::string old_primary = scenario.DescribePrimary();
  EXPECT_THAT(scenario.CallSeed(seed, {"CLUSTER", "NODES"}), HasSubstr(old_primary));
  scenario.InjectFault(FaultKind::kEtcdUnreachable, seed, 1h);
  scenario.InjectFault(FaultKind::kPause, scenario.GetPrimaryNode({0}), 1h);
  scenario.RunFor(1s);
  ASSERT_NE(scenario.DescribePrimary(), old_primary);
  EXPECT_THAT(scenario.CallSeed(seed, {"CLUSTER", "NODES"}),
              testing::AllOf(HasSubstr(scenario.DescribePrimary()), Not(HasSubstr(old_primary))));
  EXPECT_THAT(scenario.CallSeed(seed, {"CLUSTER", "INFO"}),
              testing::AllOf(HasSubstr("cluster_state:ok"), HasSubstr("cluster_known_nodes:2")));
  EXPECT_THAT(scenario.CallSeed(seed, {"GET", "key"}),
              HasSubstr(scenario.GetPrimaryNode({0}).name() + ":"));
  scenario.HealAndCheckConvergence();
  EXPECT_THAT(scenario.CallSeed(seed, {"CLUSTER", "INFO"}), HasSubstr("cluster_known_nodes:3"));
}

TEST(TopologyReplyScenario, NodeThatHasNeverReadEtcdDescribesNoTopology) {
  TopologyScenario scenario("starting seed");
  SimulatedNode& seed = scenario.FindSpareNode();
  seed.Crash();
  seed.disk().Wipe();
  scenario.metadata().SetAvailable(false);
  seed.Start();
  scenario.RunFor(5s);
  for (const char* subcommand : {"SLOTS", "SHARDS", "NODES"}) {
    EXPECT_THAT(scenario.CallSeed(seed, {"CLUSTER", subcommand}), HasSubstr("CLUSTERDOWN"));
  }
  scenario.metadata().SetAvailable(true);
  scenario.HealAndCheckConvergence();
  EXPECT_THAT(scenario.CallSeed(seed, {"CLUSTER", "NODES"}), HasSubstr(scenario.DescribePrimary()));
}

TEST(TopologyReplyScenario, NodeThatReachesNobodyDescribesNoTopology) {
  TopologyScenario scenario("isolated seed");
  SimulatedNode& node = scenario.GetPrimaryNode({0});
  scenario.InjectFault(FaultKind::kEtcdUnreachable, node, 1h);
  scenario.InjectFault(FaultKind::kIsolation, node, 1h);
  scenario.RunFor(1s);
  EXPECT_THAT(scenario.CallSeed(node, {"CLUSTER", "INFO"}), HasSubstr("cluster_state:fail"));
  const Duration start_time = scenario.GetElapsedTime();
  EXPECT_THAT(scenario.CallSeed(node, {"CLUSTER", "SLOTS"}), HasSubstr("CLUSTERDOWN"));
  EXPECT_THAT(scenario.CallCopy(node, {0}, {"CLUSTER", "SHARDS"}), HasSubstr("CLUSTERDOWN"));
  EXPECT_LT(scenario.GetElapsedTime() - start_time, 500ms);
  scenario.HealAndCheckConvergence();
  EXPECT_THAT(scenario.CallSeed(node, {"CLUSTER", "INFO"}), HasSubstr("cluster_state:ok"));
}

TEST(TopologyReplyScenario, ClientsCanConnectDuringAnOutageOfEtcd) {
  TopologyScenario scenario("topology without etcd");
  SimulatedNode& seed = scenario.FindSpareNode();
  scenario.InjectFault(FaultKind::kEtcdOutage, seed, 1h);
  scenario.InjectFault(FaultKind::kPause, scenario.FindReplicaNode(), 1h);
  for (int index = 0; index < 10; ++index) {
    scenario.RunFor(1500ms);
    const Duration start_time = scenario.GetElapsedTime();
    EXPECT_THAT(scenario.CallSeed(seed, {"CLUSTER", "NODES"}),
                HasSubstr(scenario.DescribePrimary()));
    EXPECT_THAT(scenario.CallSeed(seed, {"CLUSTER", "INFO"}), HasSubstr("cluster_state:ok"));
    EXPECT_LT(scenario.GetElapsedTime() - start_time, 700ms);
  }
  scenario.HealAndCheckConvergence();
}

TEST(TopologyReplyScenario, OwnEpochOfAScannedReplicaCoversTheSlotsOfItsPrimary) {
  TopologyScenario scenario("import behind a scan", /*shard_count=*/2);
  const ShardId target = scenario.target_shard();
  const ShardRecord shard = scenario.GetShard(target);
  const Member& member = shard.members[shard.members.front().copy == shard.primary ? 1 : 0];
  SimulatedNode& primary = scenario.GetPrimaryNode(target);
  SimulatedNode& replica = scenario.GetNode(member.node);
  const auto fetch_own_epoch = [&] {
    const std::string info = scenario.CallEndpoint(member.GetClientEndpoint(), {"CLUSTER", "INFO"});
    return info.substr(info.find("cluster_my_epoch:"));
  };
  const auto owns_slot = [&](SimulatedNode& node) {
    return node.FindCopy(target)->store.owned_slots().Contains(scenario.slot());
  };
  const std::string initial_epoch = fetch_own_epoch();
  ASSERT_THAT(scenario.CallCopy(replica, target, {"SCAN", "0"}), Not(HasSubstr("error")));
  scenario.RequestMigration();
  // The routing record would also change the epoch, so etcd must not accept it.
  scenario.RunUntilProbe("migration.activating", [&](SimulatedNode&) {
    scenario.metadata().SetWritable(false);
    scenario.simulation().network().SetLinkDelay(primary.name(), replica.name(), 200ms);
  });
  ASSERT_TRUE(scenario.simulation().RunUntil([&] { return owns_slot(primary); }, 100ms));
  ASSERT_FALSE(owns_slot(replica));
  const std::string epoch = fetch_own_epoch();
  EXPECT_NE(epoch, initial_epoch);
  scenario.RunFor(1s);
  ASSERT_TRUE(owns_slot(replica));
  EXPECT_EQ(epoch, fetch_own_epoch());
}

// A connection to the primary of a shard.
class LibraryClient {
 public:
  LibraryClient(Scenario& scenario, ShardId id, std::string_view library_name)
      : scenario_(scenario) {
    const ShardRecord& shard = scenario.GetShard(id);
    SimulatedMachine& runtime = scenario.client_machine();
    const Endpoint endpoint = shard.FindMember(shard.primary)->GetClientEndpoint();
    socket_ = scenario.simulation().RunTask(runtime, runtime.network().Connect(endpoint)).value();
    EXPECT_EQ(Call({"CLIENT", "SETINFO", "LIB-NAME", library_name}), "OK");
  }

  std::string Call(std::vector<std::string_view> command) {
    const Result<std::string> reply = scenario_.simulation().RunTask(
        scenario_.client_machine(), CallCommand(*socket_, std::move(command)));
    return reply ? *reply : reply.error().message;
  }

  // Sends `command` `request_count` times in one write, and returns the text of each reply.
  std::vector<std::string> CallPipeline(const std::vector<std::string_view>& command,
                                        size_t request_count) {
    const auto call = [&]() -> Task<Result<std::vector<std::string>>> {
      std::string requests;
      for (size_t index = 0; index < request_count; ++index) AppendRequest(requests, command);
      socket_->Send(requests);
      std::vector<std::string> replies;
      while (replies.size() < request_count) {
        ReplyParser parser;
        CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket_, parser));
        replies.emplace_back(reply.text());
      }
      co_return replies;
    };
    return scenario_.simulation().RunTask(scenario_.client_machine(), call()).value();
  }

 private:
  Scenario& scenario_;
  std::unique_ptr<Socket> socket_;
};

TEST(TopologyReplyScenario, HealthyShardRedirectsNothingAfterAnotherPrimaryHasFrozen) {
  Scenario scenario("failover hint");
  // "b" is in shard 0, and "a" in shard 1.
  LibraryClient client(scenario, {0}, "ioredis");
  LibraryClient other_client(scenario, {0}, "unknown");
  ASSERT_EQ(client.Call({"SET", "b", "1"}), "OK");
  SimulatedNode& first_primary = scenario.GetPrimaryNode({1});
  const ShardRecord& shard = scenario.GetShard({1});
  const auto successor = std::ranges::find_if(shard.members, [&](const Member& member) {
    return member.node != first_primary.name() &&
           member.node != scenario.GetPrimaryNode({0}).name();
  });
  scenario.SubmitAdminCommand({"failover", "1", successor->node});
  scenario.WaitUntilSettled();
  EXPECT_EQ(client.Call({"GET", "b"}), "1");

  scenario.InjectFault(FaultKind::kPause, scenario.GetPrimaryNode({1}), 1h);
  scenario.RunFor(1s);
  EXPECT_EQ(client.Call({"SET", "b", "2"}), "OK");
  EXPECT_EQ(client.Call({"GET", "b"}), "2");
  EXPECT_EQ(other_client.Call({"GET", "b"}), "2");
  EXPECT_EQ(LibraryClient(scenario, {0}, "ioredis").Call({"GET", "b"}), "2");
}

TEST(TopologyReplyScenario, RestartedCopyIsAvoidedWhileClientsMayBeReconnecting) {
  TopologyScenario scenario("reconnecting clients");
  const LibraryClient client(scenario, {0}, "GlideJS");
  SimulatedNode& primary = scenario.GetPrimaryNode({0});
  SimulatedNode& replica = scenario.GetNode(FindPreferredSuccessor(scenario.GetView(), {0}));
  const auto restart_replica = [&] {
    scenario.InjectFault(FaultKind::kCrash, replica, 1s);
    scenario.RunFor(2s);
    scenario.WaitUntilSettled();
  };
  const auto get_status = [&] { return Json::parse(scenario.RunAdminCommand({"status"})); };
  restart_replica();
  EXPECT_EQ(get_status()["healthy"], false);
  EXPECT_EQ(get_status()["shards"][0]["detail"],
            replica.name() + ": clients may still be reconnecting");
  scenario.RunFor(5s);
  EXPECT_EQ(get_status()["healthy"], true);

  restart_replica();
  primary.RequestShutdown();
  scenario.WaitUntil("the role has moved",
                     [&] { return &scenario.GetPrimaryNode({0}) != &primary; });
  EXPECT_NE(&scenario.GetPrimaryNode({0}), &replica);
}

TEST(TopologyReplyScenario, LongRepliesAreBuiltOncePerChange) {
  TopologyScenario scenario("cached replies");
  SimulatedNode& seed = scenario.FindSpareNode();
  const auto call_all = [&] {
    return std::vector{scenario.CallSeed(seed, {"CLUSTER", "SLOTS"}),
                       scenario.CallSeed(seed, {"CLUSTER", "SHARDS"}),
                       scenario.CallSeed(seed, {"CLUSTER", "NODES"}),
                       scenario.CallSeed(seed, {"COMMAND"})};
  };
  const std::vector<std::string> replies = call_all();
  EXPECT_EQ(call_all(), replies);
  EXPECT_EQ(scenario.GetProbeCount("client.reply_cached"), 4);
  scenario.SubmitAdminCommand({"failover", "0", scenario.FindReplicaNode().name()});
  scenario.WaitUntilSettled();
  EXPECT_THAT(call_all(), testing::ElementsAre(Not(replies[0]), Not(replies[1]),
                                               HasSubstr(scenario.DescribePrimary()), replies[3]));
}

TEST(TopologyReplyScenario, HealthyShardAnswersAWholePipelineAfterAnotherPrimaryHasFrozen) {
  // A batch has at most 32 requests, so the last request is alone in its batch.
  constexpr size_t kRequestCount = 33;
  Scenario scenario("pipeline after a failover");
  LibraryClient client(scenario, {0}, "ioredis");
  ASSERT_EQ(client.Call({"SET", "b", "1"}), "OK");
  ASSERT_NE(&scenario.GetPrimaryNode({0}), &scenario.GetPrimaryNode({1}));
  scenario.InjectFault(FaultKind::kPause, scenario.GetPrimaryNode({1}), 1h);
  scenario.RunFor(3s);
  EXPECT_THAT(client.CallPipeline({"GET", "b"}, kRequestCount), testing::Each("1"));
}

}  // namespace
}  // namespace pinkv
