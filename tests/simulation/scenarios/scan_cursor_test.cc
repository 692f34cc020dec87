// SCAN cursors across an upgrade from format level 4, whose nodes know only plain positions.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace pinkv
