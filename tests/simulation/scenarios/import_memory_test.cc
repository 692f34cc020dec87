// An import whose indexes do not fit into the target's memory.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

TEST(ImportMemoryScenario, MigrationThatExceedsTheIndexMemoryLeavesTheTargetWritable) {
  ClusterOptions options{.node_count = 6, .shard_count = 2};
  options.node.memory_bytes = 16 * kMiB;  // Its indexes may take 7.2 MiB.
  Scenario scenario("import beyond the index memory", options);
  std::string target_prefix;
  for (int tag = 0;
       scenario.GetView().FindSlotOwner(ComputeSlot(target_prefix)) != scenario.target_shard() ||
       target_prefix.empty();
       ++tag) {
    target_prefix = fmt::format("{{{}}}", tag);
  }
  for (const std::string& prefix : {scenario.MakeKey(""), target_prefix}) {
    for (int batch = 0; batch < 130; ++batch) {
      std::vector<std::string> command = {"MSET"};
      for (int index = 1000 * batch; index < 1000 * (batch + 1); ++index) {
        command.insert(command.end(), {prefix + std::to_string(index), "v"});
      }
      ASSERT_EQ(scenario.CallPrimary(command), R"("OK")");
    }
  }
  scenario.RequestMigration();
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.GetOwner(), scenario.source_shard());
  EXPECT_THAT(scenario.GetView().operations.rbegin()->second.record.detail,
              testing::HasSubstr("`memory`"));
  EXPECT_EQ(scenario.CallPrimary({"SET", target_prefix + "new", "value"}), R"("OK")");
}

TEST(ImportMemoryScenario, RefusedAttemptsReleaseTheirIndexesOnEveryCopy) {
  Scenario scenario("import that one replica refuses", {.node_count = 3, .shard_count = 2});
  SimulatedNode& small_node = *std::ranges::find_if(scenario.nodes(), [&](SimulatedNode& node) {
    return &node != &scenario.GetPrimaryNode(scenario.source_shard()) &&
           &node != &scenario.GetPrimaryNode(scenario.target_shard());
  });
  const uint64_t default_memory_bytes = small_node.options().memory_bytes;
  const auto restart_node = [&](uint64_t memory_bytes) {
    small_node.Crash();
    small_node.set_memory_bytes(memory_bytes);
    small_node.Start();
    scenario.WaitUntilSettled();
  };
  restart_node(16 * kMiB);  // Its indexes may take 7.2 MiB.
  for (int batch = 0; batch < 130; ++batch) {
    std::vector<std::string> command = {"MSET"};
    for (int index = 1000 * batch; index < 1000 * (batch + 1); ++index) {
      command.insert(command.end(), {scenario.MakeKey(std::to_string(index)), "v"});
    }
    ASSERT_EQ(scenario.CallPrimary(command), R"("OK")");
  }
  size_t retained_import_count = 0;
  bool is_refusing = true;
  scenario.AddProbeObserver([&](SimulatedNode&, std::string_view name) {
    if (name != "migration.copying" || !is_refusing) return;
    for (const SimulatedNode& node : scenario.nodes()) {
      retained_import_count +=
          node.FindCopy(scenario.target_shard())->store.ListUnusedImports().size();
    }
  });
  scenario.RequestMigration();
  scenario.RunFor(15s);
  EXPECT_EQ(scenario.GetOwner(), scenario.source_shard());
  EXPECT_GE(scenario.GetProbeCount("migration.copied"), 3);
  EXPECT_EQ(retained_import_count, 0);

  is_refusing = false;
  restart_node(default_memory_bytes);
  EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
  EXPECT_EQ(scenario.CallPrimary({"GET", scenario.MakeKey("129999")}), R"("v")");
}

// The parameter shifts the imports, in milliseconds, relative to the nodes' memory samples.
class ConcurrentImportTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(, ConcurrentImportTest, testing::Values(0, 125, 250, 375));

TEST_P(ConcurrentImportTest, TwoShardsShareTheMemoryHeadroomOfTheirNode) {
  ClusterOptions options{.node_count = 3, .shard_count = 3};
  options.node.memory_bytes = 16 * kMiB;  // Its indexes may take 7.2 MiB.
  Scenario scenario("two imports on one node", options);
  std::vector<std::string> prefixes;
  for (int tag = 0; prefixes.size() < 2; ++tag) {
    const std::string prefix = fmt::format("{{{}}}", tag);
    if (scenario.GetView().FindSlotOwner(ComputeSlot(prefix)) != ShardId{0}) continue;
    prefixes.push_back(prefix);
    for (int batch = 0; batch < 64; ++batch) {
      std::vector<std::string> command = {"MSET"};
      for (int index = 1000 * batch; index < 1000 * (batch + 1); ++index) {
        command.insert(command.end(), {prefix + std::to_string(index), "v"});
      }
      ASSERT_EQ(scenario.CallPrimary(command), R"("OK")");
    }
  }
  scenario.RunFor(10s);
  uint64_t max_index_bytes = 0;
  scenario.AddProbeObserver([&](SimulatedNode& node, std::string_view name) {
    if (!name.starts_with("migration.")) return;
    uint64_t index_bytes = 0;
    for (const uint32_t shard : {0, 1, 2}) {
      index_bytes += node.FindCopy({shard})->store.GetIndexMemoryBytes();
    }
    max_index_bytes = std::max(max_index_bytes, index_bytes);
  });
  scenario.RunFor(GetParam() * 1ms);
  // The stall makes both downloads end together.
  for (SimulatedNode& node : scenario.nodes()) node.disk().Stall(250ms);
  for (const int shard : {1, 2}) {
    scenario.SubmitAdminCommand(
        {"migrate", std::to_string(ComputeSlot(prefixes[shard - 1]).value), std::to_string(shard)});
  }
  scenario.WaitUntilSettled();
  EXPECT_LE(max_index_bytes, 7.2 * kMiB);
  for (const uint32_t shard : {1, 2}) {
    EXPECT_EQ(scenario.GetView().FindSlotOwner(ComputeSlot(prefixes[shard - 1])), ShardId{shard});
  }
}

TEST(ImportMemoryScenario, MigrationsThatRefuseEachOtherRetryInOrder) {
  constexpr uint32_t kMigrationCount = 4;
  ClusterOptions options{.node_count = 3, .shard_count = kMigrationCount + 1};
  options.node.memory_bytes = 16 * kMiB;  // Its indexes may take 7.2 MiB.
  Scenario scenario("four imports on three nodes", options);
  std::vector<SlotId> slots;
  for (int tag = 0; slots.size() < kMigrationCount; ++tag) {
    const std::string prefix = fmt::format("{{{}}}", tag);
    if (scenario.GetView().FindSlotOwner(ComputeSlot(prefix)) != ShardId{0}) continue;
    slots.push_back(ComputeSlot(prefix));
    for (int batch = 0; batch < 36; ++batch) {
      std::vector<std::string> command = {"MSET"};
      for (int index = 1000 * batch; index < 1000 * (batch + 1); ++index) {
        command.insert(command.end(), {prefix + std::to_string(index), "v"});
      }
      ASSERT_EQ(scenario.CallPrimary(command), R"("OK")");
    }
  }
  scenario.RunFor(10s);
  for (SimulatedNode& node : scenario.nodes()) node.disk().Stall(250ms);
  for (uint32_t shard = 1; shard <= kMigrationCount; ++shard) {
    scenario.SubmitAdminCommand(
        {"migrate", std::to_string(slots[shard - 1].value), std::to_string(shard)});
  }
  scenario.WaitUntilSettled();
  for (const auto& [id, operation] : scenario.GetView().operations) {
    EXPECT_EQ(operation.record.state, OperationState::kSucceeded);
    // The oldest one retries while the first attempts of the others still hold memory.
    if (id != scenario.GetView().operations.begin()->first) {
      EXPECT_LE(operation.record.attempt, 2) << "operation " << id.value;
    }
  }
}

TEST(ImportMemoryScenario, ExpiryTimesAndOverwrittenKeysDoNotCountAsKeys) {
  ClusterOptions options{.node_count = 6, .shard_count = 2};
  options.node.memory_bytes = 16 * kMiB;  // Its indexes may take 7.2 MiB.
  Scenario scenario("import within the index memory", options);
  const std::string script =
      "for index = ARGV[1] * 1000, ARGV[1] * 1000 + 999 do "
      "redis.call('SET', KEYS[1] .. index, 'v', 'EX', 86400) end return redis.status_reply('OK')";
  const ShardId source = scenario.source_shard();
  for (int batch = 0; batch < 200; ++batch) {
    ASSERT_EQ(
        scenario.CallCopy(scenario.GetPrimaryNode(source), source,
                          {"EVAL", script, "1", scenario.MakeKey(""), std::to_string(batch % 160)}),
        R"("OK")");
  }
  scenario.RunFor(10s);
  scenario.RequestMigration();
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.GetOwner(), scenario.target_shard())
      << scenario.GetView().operations.rbegin()->second.record.detail;
}

TEST(ImportMemoryScenario, KeysOfAFullNodeFitAnEmptyNodeWithTheSameMemory) {
  ClusterOptions options{.node_count = 6, .shard_count = 2};
  options.node.memory_bytes = 16 * kMiB;  // Its indexes may take 7.2 MiB.
  Scenario scenario("import from a full node", options);
  scenario.RunFor(1s);  // A copy gets its limit from the node's next sample.
  std::string reply = R"("OK")";
  int key_count = 0;
  while (reply == R"("OK")") {
    std::vector<std::string> command = {"MSET"};
    for (int index = 0; index < 4000; ++index) {
      command.insert(command.end(), {scenario.MakeKey(std::to_string(key_count++)), "v"});
    }
    reply = scenario.CallPrimary(command);
  }
  ASSERT_THAT(reply, testing::HasSubstr("memory limit"));
  constexpr int kMinBytesPerKey = 32;
  EXPECT_LE(key_count * kMinBytesPerKey, 7.2 * kMiB);
  scenario.RunFor(10s);
  scenario.RequestMigration();
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.GetOwner(), scenario.target_shard())
      << scenario.GetView().operations.rbegin()->second.record.detail;
}

}  // namespace
}  // namespace pinkv
