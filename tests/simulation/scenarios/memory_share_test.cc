#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

TEST(MemoryShareScenario, CacheMemoryFollowsThePrimaryRole) {
  ClusterOptions options{.node_count = 3, .shard_count = 3};
  options.node.memory_bytes = 8 * kMiB;
  Scenario scenario("cache memory through a failover", options);
  // Twice the memory of a node's caches for each shard.
  const auto write_keys = [&] {
    const std::string value(8 * kKiB, 'v');
    for (int index = 0; index < 2500; ++index) {
      scenario.CallPrimary({"SET", std::to_string(index), value});
    }
  };
  const ShardId shard = scenario.source_shard();
  const auto get_cache_bytes = [&](SimulatedNode& node) {
    return node.FindCopy(shard)->store.GetMemoryUsage().cache_bytes;
  };
  SimulatedNode& first = scenario.GetPrimaryNode(shard);
  SimulatedNode& second = scenario.FindReplicaNode();
  write_keys();
  const uint64_t primary_bytes = get_cache_bytes(first);
  const uint64_t replica_bytes = get_cache_bytes(second);
  EXPECT_GT(replica_bytes, 200 * kKiB);
  EXPECT_GT(primary_bytes, 5 * replica_bytes);

  scenario.SubmitAdminCommand({"failover", std::to_string(shard.value), second.name()});
  scenario.RunFor(2s);
  ASSERT_EQ(&scenario.GetPrimaryNode(shard), &second);
  write_keys();
  EXPECT_GT(get_cache_bytes(second), 3 * replica_bytes);
}

}  // namespace
}  // namespace pinkv
