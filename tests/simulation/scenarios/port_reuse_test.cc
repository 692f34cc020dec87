// An address stays with its shard, because a client with an outdated topology scans it
// unredirected.
#include <gmock/gmock.h>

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

  // Considers every shard record that etcd has held.
  void ExpectOneShardPerAddress() {
    std::map<std::string, ShardId> shards_by_address;
    for (const MetadataEntry& entry : metadata().history()) {
      if (!entry.key.starts_with(kKeyPrefix<ShardRecord>) || !entry.value) continue;
      const auto shard = DecodeRecord<ShardRecord>(entry.key, *entry.value);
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

TEST(PortReuseTest, NewCopyAvoidsThePortOfOneThatHasLeft) {
  PortReuseScenario scenario("a shard is added");
  scenario.RunOperation({"add-shard"});
  scenario.ExpectOneShardPerAddress();
}

TEST(PortReuseTest, RangeOfPortsStaysBounded) {
  PortReuseScenario scenario("shards are added and removed");
  for (int shard = 4; shard < 8; ++shard) {
    scenario.RunOperation({"add-shard"});
    const uint32_t end_port = scenario.options().node.port + kCopyPortOffset + 2 * (4 + 1);
    for (const Member& member : scenario.GetShard(ShardId(shard)).members) {
      EXPECT_LT(member.client_port, end_port) << shard;
    }
    scenario.RunOperation({"remove-shard", std::to_string(shard)});
  }
}

// See "Known issues" in the README.
TEST(PortReuseTest, DISABLED_RestartedNodeAvoidsThePortOfACopyThatHasLeft) {
  PortReuseScenario scenario("a shard is added after restarts");
  for (SimulatedNode& node : scenario.nodes()) {
    node.Crash();
    node.Start();
    scenario.RunFor(5s);
    scenario.WaitUntilSettled();
  }
  scenario.RunOperation({"add-shard"});
  scenario.ExpectOneShardPerAddress();
}

}  // namespace
}  // namespace pinkv
