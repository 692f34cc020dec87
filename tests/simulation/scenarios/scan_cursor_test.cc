// SCAN cursors across migrations, and across an upgrade from format level 4, whose nodes know only
// plain positions.
#include "server/connection/scan_cursor.h"

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr uint64_t kPositionLimit = uint64_t{kSlotCount} << 32;

TEST(ScanCursorScenario, ScanContinuesAcrossTheUpgradeThatAddsTheVersion) {
  ClusterOptions options{.node_count = 3, .shard_count = 1};
  options.node.format_level = kVersion04FormatLevel;
  Scenario scenario("scan during an upgrade", options);
  for (const char* key : {"a", "b", "c"}) scenario.CallPrimary({"SET", key, "1"});
  const auto scan_page = [&](uint64_t cursor, std::string_view expected_key) {
    const ShardId shard = scenario.source_shard();
    const std::string reply = scenario.CallCopy(scenario.GetPrimaryNode(shard), shard,
                                                {"SCAN", std::to_string(cursor), "COUNT", "1"});
    EXPECT_TRUE(reply.contains(fmt::format("[{:?}]", expected_key))) << reply;
    return std::stoull(reply.substr(reply.find('"') + 1));
  };
  const uint64_t old_cursor = scan_page(0, "b");
  EXPECT_LT(old_cursor, kPositionLimit);
  for (SimulatedNode& node : scenario.nodes()) {
    scenario.UpgradeNode(node);
    scenario.RunFor(10s);
  }
  const uint64_t new_cursor = scan_page(old_cursor, "c");
  EXPECT_GE(new_cursor, kPositionLimit);
  scan_page(new_cursor, "a");
}

// A range of `owned_slots` whose loss leaves the version that is computed from the slots unchanged.
SlotSet FindCollidingSlots(const SlotSet& owned_slots) {
  const uint64_t version = ComputeSlotVersion(owned_slots, {});
  const std::vector<SlotId> slots = owned_slots.ToVector();
  for (size_t length = 1;; ++length) {
    for (size_t first = 0; first + length <= slots.size(); ++first) {
      SlotSet range(slots[first], slots[first + length - 1]);
      if (ComputeSlotVersion(owned_slots - range, {}) == version) return range;
    }
  }
}

TEST(ScanCursorScenario, ScanFailsAfterAMigrationWhoseSlotsHaveTheSameHash) {
  Scenario scenario("colliding slots", {.node_count = 3, .shard_count = 2});
  scenario.RunFor(10s);
  const ShardId shard{0};
  const auto call_primary = [&](const std::vector<std::string>& command) {
    return scenario.CallCopy(scenario.GetPrimaryNode(shard), shard, command);
  };
  for (const char* key : {"b", "c"}) ASSERT_EQ(call_primary({"SET", key, "1"}), R"("OK")");
  const std::string page = call_primary({"SCAN", "0", "COUNT", "1"});
  const std::string cursor = std::to_string(std::stoull(page.substr(page.find('"') + 1)));
  const SlotSet slots =
      FindCollidingSlots(scenario.GetPrimaryNode(shard).FindCopy(shard)->store.owned_slots());
  for (const char* target : {"1", "0"}) {
    scenario.SubmitAdminCommand({"migrate", slots.ToString(), target});
    scenario.WaitUntilSettled();
    EXPECT_THAT(call_primary({"SCAN", cursor}), testing::HasSubstr("scan all shards again"));
  }
}

}  // namespace
}  // namespace pinkv
