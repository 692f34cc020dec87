// The replies by which a stopping replica leaves the topology of node-redis.
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

using ReplicaDrainTest = ClientTest;

TEST_F(ReplicaDrainTest, NodeRedisStopsReadingBeforeTheReplicaIsUnlisted) {
  const ShardRecord shard = GetShard(0);
  const Endpoint replica = GetReplica();
  const std::string address = fmt::format("[{} {} ", replica.host, replica.port);
  TestClient reader = Connect(replica);
  TestClient discovery = Connect(replica);
  TestClient other_client = Connect(replica);
  for (TestClient* client : {&reader, &discovery}) {
    ASSERT_EQ(client->CallPipeline({"CLIENT SETINFO LIB-NAME node-redis", "READONLY"}),
              (Replies{"OK", "OK"}));
  }
  ASSERT_EQ(other_client.Call("READONLY"), "OK");
  const auto node_index = std::distance(node_machines_.begin(), node_machines_.find(replica.host));
  nodes_.at(node_index).RequestShutdown();
  while (other_client.Call("GET b") == "nil") simulation_.RunFor(1ms);
  simulation_.RunFor(100ms);
  const std::string final_slots = other_client.Call("CLUSTER SLOTS");
  ASSERT_THAT(final_slots, Not(HasSubstr(address)));

  for (const char* command : {"GET b", "GET c", "PING"}) reader.Send(command);
  EXPECT_THAT(reader.Receive(), StartsWith("MOVED 3300"));
  EXPECT_THAT(discovery.Call("CLUSTER SLOTS"),
              testing::AllOf(HasSubstr(address), testing::EndsWith(final_slots.substr(1))));
  EXPECT_THAT(reader.Receive(), StartsWith("MOVED 7365"));
  EXPECT_EQ(reader.Receive(), "PONG");
  EXPECT_EQ(discovery.Call("CLUSTER SLOTS"), final_slots);
  const auto has_stopped = [&] { return node_tasks_.at(node_index).is_finished(); };
  EXPECT_FALSE(has_stopped());
  EXPECT_TRUE(simulation_.RunUntil(has_stopped, 1s));
}

class ReplicaDrainTimeoutTest : public ClientTest {
 protected:
  // The client ignores MOVED, and reads from the stopping replica for `read_duration`.
  Duration MeasureStopDuration(const std::string& library_name, Duration read_duration) {
    constexpr Duration kReadInterval = 200ms;
    const Endpoint replica = GetReplica();
    TestClient reader = Connect(replica);
    EXPECT_EQ(reader.Call("CLIENT SETINFO LIB-NAME " + library_name), "OK");
    EXPECT_EQ(reader.Call("READONLY"), "OK");
    const auto index = std::distance(node_machines_.begin(), node_machines_.find(replica.host));
    nodes_.at(index).RequestShutdown();
    Duration elapsed{};
    for (; !node_tasks_.at(index).is_finished() && elapsed < 60s; elapsed += kReadInterval) {
      if (elapsed < read_duration) reader.Send("GET b");
      simulation_.RunFor(kReadInterval);
    }
    return elapsed;
  }
};

TEST_F(ReplicaDrainTimeoutTest, NodeWaitsForTheThrottledRefreshOfGlide) {
  const Duration duration = MeasureStopDuration("GlideJS", 31s);
  EXPECT_GT(duration, 31s);
  EXPECT_LT(duration, 32s);
}

TEST_F(ReplicaDrainTimeoutTest, NodeStopsIfGlideNeverRefreshes) {
  EXPECT_LT(MeasureStopDuration("GlideJS", 60s), 41s);
}

TEST_F(ReplicaDrainTimeoutTest, OtherLibrariesDoNotExtendTheTimeout) {
  EXPECT_LT(MeasureStopDuration("ioredis", 60s), 11s);
}

}  // namespace
}  // namespace pinkv
