#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"
#include "storage/store/store_repair.h"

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
  // Its share rises from 1/10 to at least 1/3, and a cache grows in steps of 64 KiB.
  EXPECT_GE(get_cache_bytes(second), 3 * replica_bytes);
}

// A primary whose cache holds about 8 MB that no client uses any more.
class CacheWarmingScenario : public testing::Test {
 protected:
  static constexpr int kKeyCount = 1000;

  CacheWarmingScenario() {
    for (int index = 0; index < kKeyCount; ++index) WriteKey(index, 'a');
    scenario.RunFor(3s);
  }

  void WriteKey(int index, char letter) {
    scenario.CallPrimary({"SET", std::to_string(index), std::string(8 * kKiB, letter)});
  }
  std::string ReadFirstLetter(SimulatedNode& node, int index) {
    return scenario.CallCopy(node, kShard, {"GETRANGE", std::to_string(index), "0", "0"});
  }
  uint64_t CountColdReads(SimulatedNode& node) {
    return node.FindCopy(kShard)->store.context().cold_read_count;
  }

  static constexpr ShardId kShard{0};
  Scenario scenario{testing::UnitTest::GetInstance()->current_test_info()->name(),
                    {.shard_count = 1}};
};

TEST_F(CacheWarmingScenario, ReplacementInheritsThePrimaryRoleWithItsCache) {
  SimulatedNode& spare = scenario.FindSpareNode();
  scenario.SubmitAdminCommand(
      {"replace-node", scenario.GetPrimaryNode(kShard).name(), spare.name()});
  ASSERT_TRUE(scenario.simulation().RunUntil(
      [&] { return &scenario.GetPrimaryNode(kShard) == &spare; }, 1min));
  scenario.RunFor(1s);
  for (int index = 0; index < kKeyCount; ++index)
    ASSERT_EQ(ReadFirstLetter(spare, index), R"("a")");
  EXPECT_EQ(CountColdReads(spare), 0U);
  EXPECT_GT(scenario.GetProbeCount("handover.waits_for_cache"), 0U);
}

TEST_F(CacheWarmingScenario, RestartedCopyTakesTheFrequentValuesDuringWrites) {
  for (int count = 0; count < 12 * kKeyCount; ++count) {
    ReadFirstLetter(scenario.GetPrimaryNode(kShard), count % kKeyCount);
  }
  SimulatedNode& replica = scenario.FindReplicaNode();
  replica.Crash();
  replica.Start();
  ASSERT_TRUE(scenario.simulation().RunUntil(
      [&] { return scenario.GetProbeCount("peer_read.value_adopted") > 0; }, 10s));
  for (int index = kKeyCount - 1; index >= 0; index -= 2) WriteKey(index, 'b');
  scenario.RunFor(3s);
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(ReadFirstLetter(replica, index), index % 2 == 1 ? R"("b")" : R"("a")");
  }
  // A checkpoint that begins between a page's arrival and its adoption voids that page.
  EXPECT_LT(CountColdReads(replica), kKeyCount / 10U);
}

TEST_F(CacheWarmingScenario, PageSuppliesNoValueThatHasChangedSince) {
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  SimulatedNode& replica = scenario.FindReplicaNode();
  StoreRepair source(primary.FindCopy(kShard)->store);
  StoreRepair target(replica.FindCopy(kShard)->store);
  ValueCache::ScanCursor cursor{.is_first_pass = false};
  const auto page =
      scenario.simulation().RunTask(primary.machine(), source.ReadCachePage(cursor, 16 * kKiB));
  ASSERT_TRUE(page && !page->items.empty());
  const std::string key = page->items.front().key;
  // No cache takes a value of this size.
  scenario.CallPrimary({"SET", key, std::string(8 * kMiB, 'b')});
  ASSERT_EQ(ReadFirstLetter(replica, std::stoi(key)), R"("b")");
  ASSERT_TRUE(scenario.simulation().RunTask(replica.machine(), target.AdoptCachePage(*page)));
  EXPECT_EQ(ReadFirstLetter(replica, std::stoi(key)), R"("b")");
}

}  // namespace
}  // namespace pinkv
