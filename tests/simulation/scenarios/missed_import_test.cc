// A replica that was down while its shard imported slots.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {
namespace {

TEST(MissedImportScenario, ReplicaFetchesEachSlowImportOnce) {
  constexpr size_t kImportCount = 3;
  constexpr uint64_t kImportBytes = 400 * kKiB;
  ClusterOptions options{.node_count = 3};
  options.node.max_transfer_bytes_per_second = kImportBytes / 16;
  Scenario scenario("three missed imports", options);
  std::vector<std::string> keys;
  for (size_t index = 0; keys.size() < kImportCount; ++index) {
    std::string key = fmt::format("key{}", index);
    if (scenario.GetView().FindSlotOwner(ComputeSlot(key)) != scenario.source_shard()) continue;
    scenario.CallPrimary({"SET", key, MakeRandomBytes(index, kImportBytes)});
    keys.push_back(std::move(key));
  }
  SimulatedNode& replica = *std::ranges::find_if(scenario.nodes(), [&](const SimulatedNode& node) {
    return &node != &scenario.GetPrimaryNode(scenario.source_shard()) &&
           &node != &scenario.GetPrimaryNode(scenario.target_shard());
  });
  replica.Crash();
  for (const std::string& key : keys) {
    const SlotId slot = ComputeSlot(key);
    scenario.RunAdminCommand(
        {"migrate", std::to_string(slot.value), std::to_string(scenario.target_shard().value)});
    scenario.WaitUntil("the slot has moved", [&] {
      return scenario.GetView().FindSlotOwner(slot) == scenario.target_shard();
    });
  }
  replica.Start();
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.GetProbeCount("replication.missing_import"), kImportCount);
  scenario.HealAndCheckConvergence();
}

}  // namespace
}  // namespace pinkv
