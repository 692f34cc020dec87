// The placement that `recover-shard` chooses.
#include <gmock/gmock.h>

#include "cluster/placement/recovery.h"

namespace pinkv {
namespace {

TEST(ShardRecoveryTest, SurvivorOnARetiredNodeCountsAsARunningCopy) {
  constexpr ShardId kShard{0};
  ClusterView view;
  for (const std::string name : {"a", "b", "old", "new"}) {
    view.nodes[name].record = {.name = name, .seed_endpoint = {name, 7000}};
  }
  view.nodes["old"].record.is_retired = true;
  view.shards[kShard].record = {.id = kShard};
  view.placements[kShard].record = {.id = kShard, .nodes = {"a", "b", "new"}};
  const std::vector<std::string> unreachable_nodes = {"a", "b"};

  const auto step = PlanShardRecovery(view, kShard, {CopyId{1}, "old"}, unreachable_nodes);

  ASSERT_TRUE(step) << step.error().message;
  for (const auto& [key, value] : step->transaction.writes) {
    view.ApplyChanges(std::vector<MetadataEntry>{{key, value, 1}});
  }
  EXPECT_THAT(view.placements.at(kShard).record.nodes, testing::IsSupersetOf({"old", "new"}));
}

}  // namespace
}  // namespace pinkv
