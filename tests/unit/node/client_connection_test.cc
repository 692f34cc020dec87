// Pipelining, limits, routing and reply barriers.
#include "server/connection/client_connection.h"

#include <deque>

#include "client_fixture.h"
#include "server/connection/client_server.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class ClientConnectionTest : public ClientTest {
 protected:
  // Only the client can still reach `host`.
  void IsolateFromCluster(const std::string& host) {
    simulation_.network().IsolateHost(host);
    simulation_.network().UnblockLink(host, "client");
    simulation_.network().UnblockLink("client", host);
  }

  // Increments "b" until `admin_command` has moved it to the primary of `shard`.
  void ExpectInvisibleMove(const std::string& admin_command, uint32_t shard) {
    TestClient client = Connect(GetPrimary());
    TestClient administrator = Connect({"n1", 7000});
    administrator.Send(admin_command);
    int count = 0;
    std::string redirect;
    while (redirect.empty()) {
      ASSERT_LT(count, 200'000) << administrator.Receive();
      for (const std::string& reply : client.CallPipeline({8, "INCR b"})) {
        if (reply.starts_with("MOVED")) {
          redirect = reply;
        } else {
          ASSERT_EQ(reply, std::to_string(++count));
        }
      }
    }
    const Endpoint target = GetPrimary(shard);
    EXPECT_EQ(redirect, "MOVED 3300 " + target.ToString());
    const std::string range = shard == 0 ? "0 8191" : "3300 3300";
    EXPECT_THAT(client.Call("CLUSTER SLOTS"),
                testing::HasSubstr(fmt::format("[{} [{} {} ", range, target.host, target.port)));
    EXPECT_EQ(Connect(target).Call("INCR b"), std::to_string(count + 1));
  }
};

TEST_F(ClientConnectionTest, AnswersALongPipelineInOrder) {
  std::vector<std::string> commands;
  Replies expected;
  for (int index = 1; index <= 5000; ++index) {
    const std::string number = std::to_string(index);
    commands.insert(commands.end(), {"INCR b", "ECHO " + number, "GET b", "GET"});
    expected.insert(expected.end(),
                    {number, number, number, "ERR wrong number of arguments for 'get' command"});
  }
  EXPECT_EQ(Connect(GetPrimary()).CallPipeline(commands), expected);
}

TEST_F(ClientConnectionTest, DeliversEarlierRepliesBeforeClosing) {
  for (const auto& [input, last_reply] :
       {std::pair{"*1\r\n!\r\n", "ERR Protocol error: expected '$', got '!'"},
        {"QUIT\r\n", "OK"}}) {
    TestClient client = Connect(GetPrimary());
    client.socket().Send(fmt::format("SET b 1\r\n\r\nGET b\r\n{}SET b 2\r\n", input));
    EXPECT_EQ(client.Receive(), "OK");
    EXPECT_EQ(client.Receive(), "1");
    EXPECT_EQ(client.Receive(), last_reply);
    EXPECT_EQ(client.Receive(), kClosed);
    EXPECT_EQ(Connect(GetPrimary()).Call("GET b"), "1");
  }
}

TEST_F(ClientConnectionTest, PausesOnlyTheSlowReader) {
  const std::string value(kMiB, 'v');
  TestClient other = Connect(GetPrimary());
  ASSERT_EQ(other.Call("SET b " + value), "OK");
  TestClient slow = Connect(GetPrimary());
  const size_t count = kMaxUnreadOutputBytes / kMiB + 8;
  for (size_t index = 0; index < count; ++index) slow.socket().Send("GET b\r\nINCR c\r\n");
  simulation_.RunFor(2s);
  EXPECT_THAT(std::stoul(other.Call("GET c")),
              testing::AllOf(testing::Ge(kMaxUnreadOutputBytes / kMiB - 1), testing::Lt(count)));
  for (size_t index = 0; index < count; ++index) {
    ASSERT_TRUE(slow.Receive() == value);
    ASSERT_EQ(slow.Receive(), std::to_string(index + 1));
  }
}

TEST_F(ClientConnectionTest, RedirectsToThePrimary) {
  const std::string redirect = "MOVED 3300 " + GetPrimary().ToString();
  for (const Endpoint& endpoint : {Endpoint{"n2", 7000}, GetReplica(), GetPrimary(1)}) {
    EXPECT_THAT(Connect(endpoint).CallPipeline({"GET b", "WATCH b", "MGET b c"}),
                ElementsAre(redirect, redirect, kCrossSlotError));
  }
}

TEST_F(ClientConnectionTest, ReadsOnAReplicaSeeAcknowledgedWrites) {
  TestClient primary = Connect(GetPrimary());
  TestClient replica = Connect(GetReplica());
  simulation_.network().SetLinkDelay(GetPrimary().host, GetReplica().host, 20ms);
  ASSERT_EQ(replica.Call("READONLY"), "OK");
  for (int index = 0; index < 20; ++index) {
    const std::string value = primary.Call("INCR b");
    ASSERT_EQ(replica.Call("GET b"), value);
  }
  ASSERT_EQ(primary.Call("SET c 1"), "OK");
  EXPECT_EQ(replica.Call("DBSIZE"), "2");
  EXPECT_THAT(replica.Call("INCR b"), StartsWith("MOVED"));

  simulation_.network().BlockLink(GetPrimary().host, GetReplica().host);
  ASSERT_EQ(primary.Call("INCR b"), "21");
  EXPECT_EQ(replica.Call("GET b"), "MOVED 3300 " + GetPrimary().ToString());
}

TEST_F(ClientConnectionTest, HidesAPlannedFailover) { ExpectInvisibleMove("PINKV FAILOVER 0", 0); }

TEST_F(ClientConnectionTest, HidesAMigration) { ExpectInvisibleMove("PINKV MIGRATE 3300 1", 1); }

TEST_F(ClientConnectionTest, RevealsNothingUncommittedOnAnIsolatedPrimary) {
  TestClient writer = Connect(GetPrimary());
  TestClient reader = Connect(GetPrimary());
  const std::string isolated_host = GetPrimary().host;
  IsolateFromCluster(isolated_host);
  writer.socket().Send("PING\r\nSET b uncommitted\r\nPING\r\n");
  simulation_.RunFor(5ms);
  const auto replies =
      reader.CallPipeline({"GET b", "HGET b field", "SETNX b 1", "GET c", "DBSIZE"});
  // The isolated copy learns of its successor from etcd.
  ASSERT_NE(GetPrimary().host, isolated_host);
  const auto is_redirect =
      testing::AllOf(StartsWith("MOVED "), testing::EndsWith(" " + GetPrimary().ToString()));
  EXPECT_THAT(replies, testing::ElementsAre(is_redirect, is_redirect, is_redirect, is_redirect,
                                            StartsWith("TRYAGAIN ")));
  EXPECT_EQ(writer.Receive(), "PONG");
  EXPECT_EQ(writer.Receive(), kClosed);
  EXPECT_EQ(Connect(GetPrimary()).Call("GET b"), "nil");
}

TEST(ClientServerTest, CachedRepliesWaitBrieflyForClientMemory) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("n1");
  ClusterViewCache cluster(machine);
  const NodeInfo info;
  NodeCounters counters;
  ClientContext context{machine, cluster, info, counters, {"n1", 7000}};
  const auto listener = machine.network().Listen(context.endpoint).value();
  TaskScope scope(machine);
  scope.Spawn(ServeClients(context, *listener));
  std::deque<TestClient> clients;
  for (int index = 0; index < 100; ++index) {
    clients.emplace_back(simulation, machine, context.endpoint);
  }
  const auto time_command = [&] {
    const MonotonicTime start_time = machine.Now();
    EXPECT_THAT(clients.front().Call("COMMAND"), StartsWith("[["));
    return machine.Now() - start_time;
  };
  EXPECT_LT(time_command(), 20ms);
  MemoryReservation unread_replies(counters.client_memory);
  unread_replies.Resize(counters.client_memory.limit_bytes() / 4 * 3);
  EXPECT_THAT(time_command(), testing::AllOf(testing::Gt(200ms), testing::Lt(1s)));
}

TEST(ClientServerTest, LimitsConnectionsAndSharesOneRoutingTimeout) {
  Simulation simulation(1);
  // Requests that arrive after the first ones wait for a timeout of their own.
  simulation.network().options().fragmentation_probability = 0;
  SimulatedMachine& machine = simulation.AddMachine("n1");
  ClusterViewCache cluster(machine);
  const NodeInfo info{.max_connection_count = 1};
  NodeCounters counters;
  ClientContext context{machine, cluster, info, counters, {"n1", 7000}};
  const auto listener = machine.network().Listen(context.endpoint).value();
  TaskScope scope(machine);
  scope.Spawn(ServeClients(context, *listener));
  {
    TestClient first(simulation, machine, context.endpoint);
    const MonotonicTime start_time = machine.Now();
    EXPECT_THAT(first.CallPipeline({10, "GET b"}), testing::Each(StartsWith("TRYAGAIN")));
    EXPECT_EQ((machine.Now() - start_time) / kRoutingTimeout, 1);
    EXPECT_THAT(TestClient(simulation, machine, context.endpoint).CallPipeline({2, "PING"}),
                ElementsAre("ERR max number of clients reached", kClosed));
  }
  simulation.RunFor(1s);
  EXPECT_EQ(counters.open_connection_count, 0);
  EXPECT_EQ(TestClient(simulation, machine, context.endpoint).Call("PING"), "PONG");
}

}  // namespace
}  // namespace pinkv
