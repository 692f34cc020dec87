// A shard that has had more failovers than its epoch history keeps.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};
constexpr uint64_t kFailoverCount = 60;

TEST(EpochHistoryScenario, StaysShortAndOnlyACopyThatMissedAllOfItNeedsASync) {
  for (const bool has_absent_copy : {false, true}) {
    ClusterOptions options{.node_count = 3, .shard_count = 1};
    options.node.checkpoint_interval = 200ms;
    options.node.lease_cap_bytes = kMiB;
    Scenario scenario(fmt::format("many failovers, has_absent_copy={}", has_absent_copy), options);
    if (has_absent_copy) scenario.InjectFault(FaultKind::kCrash, scenario.FindReplicaNode(), 1h);
    const std::string key = scenario.MakeKey("filler");
    for (uint64_t count = 0; count < kFailoverCount; ++count) {
      scenario.CallPrimary({"set", key, std::string(options.node.segment_size_bytes / 2, 'v')});
      scenario.SubmitAdminCommand({"failover", "0"});
      scenario.RunFor(2s);
    }
    ASSERT_GT(scenario.GetShard(kShard).epoch, Epoch{kFailoverCount});
    const Store& store = scenario.GetPrimaryNode(kShard).FindCopy(kShard)->store;
    EXPECT_LT(store.log().history().starts.size(), kFailoverCount - 5);

    scenario.StartLoad();
    scenario.HealAndCheckConvergence();
    EXPECT_EQ(scenario.GetProbeCount("sync.begin_seeding"), has_absent_copy ? 1 : 0);
  }
}

}  // namespace
}  // namespace pinkv
