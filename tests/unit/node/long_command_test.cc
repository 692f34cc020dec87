// A long command does not delay the requests for other keys.
#include "node/admin/admin_client.h"
#include "tools/backup/cluster_flush.h"
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

using LongCommandTest = ClientTest;

TEST_F(LongCommandTest, ReplicaRedirectsOnlyTheReadThatBlocksItsLog) {
  TestClient writer = Connect(GetPrimary());
  TestClient blocking_reader = Connect(GetReplica());
  TestClient unrelated_reader = Connect(GetReplica());
  TestClient reader = Connect(GetReplica());
  for (TestClient* client : {&blocking_reader, &unrelated_reader, &reader}) {
    ASSERT_EQ(client->Call("READONLY"), "OK");
  }
  blocking_reader.Send("EVAL_RO repeat\tuntil\tfalse 1 b");
  unrelated_reader.Send("EVAL_RO repeat\tuntil\tfalse 1 {b}unrelated");
  simulation_.RunFor(20ms);
  ASSERT_EQ(writer.CallPipeline({"SET b 1", "SET c 2"}), (Replies{"OK", "OK"}));
  const MonotonicTime start_time = machine_.Now();
  EXPECT_EQ(reader.Call("GET c"), "2");
  EXPECT_LT(machine_.Now() - start_time, 150ms);
  ASSERT_EQ(reader.Call("SCRIPT KILL"), "OK");
  EXPECT_EQ(blocking_reader.Receive(), "MOVED 3300 " + GetPrimary().ToString());
  EXPECT_THAT(unrelated_reader.Receive(), testing::HasSubstr("killed"));
}

TEST_F(LongCommandTest, FlushRestartsARunningCommand) {
  const auto fetch_layout = [&]() -> Task<Result<ClusterLayout>> {
    CO_ASSIGN_OR_RETURN(const std::string reply,
                        co_await CallAdminCommand(machine_, {"n1", 7000}, {"layout"}, 1s));
    co_return Decode<ClusterLayout>(reply);
  };
  const ClusterAccess access{.runtime = machine_, .fetch_layout = fetch_layout};
  for (const bool flushes_cluster : {false, true}) {
    TestClient writer = Connect(GetPrimary());
    ASSERT_EQ(writer.Call("SET b 1"), "OK");
    writer.Send("EVAL local\tn=redis.call('INCR','b')repeat\tuntil\tn==1\treturn(n) 1 b");
    simulation_.RunFor(20ms);
    const MonotonicTime start_time = machine_.Now();
    if (flushes_cluster) {
      EXPECT_TRUE(simulation_.RunTask(machine_, FlushCluster(access)));
    } else {
      EXPECT_EQ(Connect(GetPrimary()).Call("FLUSHALL"), "OK");
    }
    EXPECT_LT(machine_.Now() - start_time, 150ms);
    EXPECT_EQ(writer.Receive(), "1");
    EXPECT_EQ(writer.Call("GET b"), "1");
  }
}

}  // namespace
}  // namespace pinkv
