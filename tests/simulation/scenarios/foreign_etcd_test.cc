// An etcd that no longer holds the records of the running cluster.
#include <gtest/gtest.h>

#include "node/saved_metadata.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};

TEST(ForeignEtcdScenario, CopiesNeitherJoinAnotherClusterNorDeleteTheirData) {
  Scenario scenario("another cluster replaces the records", {.node_count = 3, .shard_count = 1});
  scenario.CallPrimary({"SET", "key", "value"});
  const ShardRecord shard = scenario.GetShard(kShard);
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  MetadataTransaction transaction;
  const auto add_record = [&](const auto& record) {
    transaction.writes.push_back({GetRecordKey(record), EncodeRecord(record)});
  };
  add_record(ClusterRecord{.cluster_id = 2, .initial_shard_count = 1, .created_shard_count = 1});
  add_record(ShardRecord{.id = kShard, .initial_slots = SlotSet::All()});
  add_record(PlacementRecord{.id = kShard, .nodes = {"n0", "other1", "other2"}});
  const Revision revision = scenario.metadata().Commit(transaction).value();

  // The replicas' elections read etcd.
  primary.machine().Pause();
  scenario.RunFor(10s);
  primary.machine().Resume();
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.metadata().history().back().revision, revision);
  SimulatedMachine& client = scenario.client_machine();
  for (const Member& member : shard.members) {
    EXPECT_EQ(scenario.simulation().RunTask(
                  client, SendCommand(client, member.GetClientEndpoint(), {"STRLEN", "key"})),
              "5");
  }
}

TEST(ForeignEtcdScenario, RestoredEtcdIsDetectedAfterItsRevisionHasCaughtUp) {
  Simulation simulation(1);
  SavedMetadata saved(simulation.AddMachine("node"), "/data");
  ClusterView view{.revision = 20, .cluster = ClusterRecord{.cluster_id = 1}};
  view.shards[kShard].revision = 15;
  ASSERT_TRUE(saved.CheckNoRollback(view));
  view.revision = 1000;
  view.shards[kShard].revision = 10;
  const Status status = saved.CheckNoRollback(view);
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("record of shard 0 has revision 10"));
}

}  // namespace
}  // namespace pinkv
