// An address stays with its shard, because a client with an outdated topology scans it
// unredirected.
#include <gmock/gmock.h>

#include "cluster/placement/metadata_rebuild.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

// The first shard is removed, which frees the lowest copy port of some nodes.
class PortReuseScenario : public Scenario {
 public:
  explicit PortReuseScenario(std::string_view name)
      : Scenario(name, {.node_count = 3, .shard_count = 4}) {
    RunOperation({"remove-shard", "0"});
  }

  void RunOperation(const std::vector<std::string>& command) {
    RunAdminCommand(command);
    WaitUntilSettled();
    RunFor(5s);
  }

  void RestartNodes() {
    for (SimulatedNode& node : nodes()) {
      node.Crash();
      node.Start();
      RunFor(5s);
      WaitUntilSettled();
    }
  }

  // Considers every shard record that etcd has held, except those of `ignored_shard`.
  void ExpectOneShardPerAddress(std::optional<ShardId> ignored_shard = {}) {
    std::map<std::string, ShardId> shards_by_address;
    for (const MetadataEntry& entry : metadata().history()) {
      if (!entry.key.starts_with(kKeyPrefix<ShardRecord>) || !entry.value) continue;
      const auto shard = DecodeRecord<ShardRecord>(entry.key, *entry.value);
      if (shard->id == ignored_shard) continue;
      for (const Member& member : shard->members) {
        const std::string address = member.GetClientEndpoint().ToString();
        ASSERT_EQ(shards_by_address.try_emplace(address, shard->id).first->second, shard->id)
            << address << " has passed to another shard";
      }
    }
  }
};

TEST(PortReuseTest, CopiesKeepTheirPortsOnAnEmptyDisk) {
  PortReuseScenario scenario("empty disks");
  for (SimulatedNode& node : scenario.nodes()) {
    scenario.InjectFault(FaultKind::kEmptyDisk, node, 1s);
    scenario.RunFor(5s);
    scenario.WaitUntilSettled();
  }
  scenario.ExpectOneShardPerAddress();
}

TEST(PortReuseTest, NodesRestoreTheReservationsThatEtcdHasLost) {
  PortReuseScenario scenario("lost reservations");
  for (const auto& entry : scenario.metadata().List(std::string(kKeyPrefix<PortRecord>)).entries) {
    ASSERT_TRUE(scenario.metadata().Commit({.writes = {{entry.key, std::nullopt}}}));
  }
  scenario.RestartNodes();
  scenario.RunOperation({"add-shard"});
  scenario.ExpectOneShardPerAddress();
}

TEST(PortReuseTest, RebuiltRecordsKeepThePortsOfAMissingNode) {
  PortReuseScenario scenario("recover-etcd without a node");
  auto records = scenario.metadata().List(std::string(kMetadataPrefix)).entries;
  std::vector<NodeExport> exports = {{"n1", {}, records}, {"n2", {}, records}};
  for (const auto& [id, shard] : scenario.GetView().shards) {
    for (const Member& member : shard.record.members) {
      const auto node = std::ranges::find(exports, member.node, &NodeExport::name);
      if (node == exports.end()) continue;
      node->copies.push_back({id, member.copy, member.client_port, member.peer_port});
    }
  }
  for (SimulatedNode& node : scenario.nodes()) {
    node.machine().SetTurnObserver([] {});
    node.Crash();
  }
  scenario.GetNode("n0").disk().Wipe();
  for (const MetadataEntry& record : records) {
    ASSERT_TRUE(scenario.metadata().Commit({.writes = {{record.key, std::nullopt}}}));
  }
  const auto writes = RebuildMetadata(exports, std::vector<std::string>{"n0"}).value();
  for (const auto& write : writes) ASSERT_TRUE(scenario.metadata().Commit({.writes = {write}}));
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  // Only the lost disk and the lost etcd knew the port of the removed shard.
  scenario.ExpectOneShardPerAddress(/*ignored_shard=*/ShardId{0});
}

TEST(PortReuseTest, NewCopyAvoidsThePortOfOneThatHasLeft) {
  PortReuseScenario scenario("a shard is added");
  scenario.RunOperation({"add-shard"});
  scenario.ExpectOneShardPerAddress();
}

TEST(PortReuseTest, NodeTakesOnePairOfPortsForEachShardThatItEverHad) {
  PortReuseScenario scenario("shards are added and removed");
  for (int shard = 4; shard < 8; ++shard) {
    scenario.RunOperation({"add-shard"});
    for (const Member& member : scenario.GetShard(ShardId(shard)).members) {
      EXPECT_EQ(member.client_port, scenario.options().node.port + kCopyPortOffset + 2 * shard);
    }
    scenario.RunOperation({"remove-shard", std::to_string(shard)});
  }
  scenario.ExpectOneShardPerAddress();
}

TEST(PortReuseTest, EmptyDiskAvoidsThePortOfACopyThatHasLeft) {
  PortReuseScenario scenario("a shard is added on an empty disk");
  scenario.InjectFault(FaultKind::kEmptyDisk, scenario.GetNode("n0"), 1s);
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  scenario.RunOperation({"add-shard"});
  scenario.ExpectOneShardPerAddress();
}

// As after an upgrade from version 0.4, or after `pinkv recover-etcd`.
TEST(PortReuseTest, RestartedNodeReservesThePortsOfItsCopies) {
  PortReuseScenario scenario("etcd has no reservations");
  const auto client = scenario.metadata().CreateClient(scenario.client_machine());
  MetadataTransaction deletion;
  for (const auto& entry : scenario.metadata().List(std::string(kKeyPrefix<PortRecord>)).entries) {
    deletion.writes.push_back({entry.key, std::nullopt});
  }
  ASSERT_EQ(deletion.writes.size(), 3);
  ASSERT_TRUE(scenario.simulation().RunTask(scenario.client_machine(), client->Commit(deletion)));
  // As after an upgrade from version 0.4.
  for (const SimulatedNode& node : scenario.nodes()) {
    const auto directory = node.disk().FindInode(node.options().data_directory);
    directory->Relink("ports", "", FindEntry(directory->entries(), "ports"));
  }
  scenario.RestartNodes();
  scenario.RunOperation({"remove-shard", "1"});
  scenario.RestartNodes();
  // Only the port of shard 0 is forgotten.
  scenario.RunOperation({"add-shard"});
  scenario.RunOperation({"add-shard"});
  for (const Member& member : scenario.GetShard(ShardId(5)).members) {
    EXPECT_EQ(member.client_port, scenario.options().node.port + kCopyPortOffset + 2 * 4);
  }
}

TEST(PortReuseTest, RestartedNodeAvoidsThePortOfACopyThatHasLeft) {
  PortReuseScenario scenario("a shard is added after restarts");
  scenario.RestartNodes();
  scenario.RunOperation({"add-shard"});
  scenario.ExpectOneShardPerAddress();
}

}  // namespace
}  // namespace pinkv
