// How long repairs and migrations take between nodes with limited links and disks.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "simulation/scenarios/scenario.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {
namespace {

constexpr uint64_t kValueBytes = 256 * kKiB;
constexpr uint64_t kDataBytes = 128 * kMiB;
constexpr uint64_t kLinkBytesPerSecond = 62'500'000;

ClusterOptions MakeOptions(ClusterOptions options) {
  options.node.memory_bytes = 256 * kMiB;
  options.node.segment_size_bytes = 4 * kMiB;
  options.network.socket_buffer_bytes = 2 * kMiB;
  return options;
}

void LoadValues(Scenario& scenario, uint64_t byte_count) {
  for (uint64_t index = 0; index < byte_count / kValueBytes; ++index) {
    scenario.CallPrimary({"SET", scenario.MakeKey(fmt::format("value{}", index)),
                          MakeRandomBytes(index, kValueBytes)});
  }
  scenario.RunFor(2s);
}

void WaitForProbe(Scenario& scenario, std::string_view probe) {
  scenario.RunUntilProbe(probe, [](SimulatedNode& /*node*/) {});
}

// The packets of `node` take 8 ms longer for 400 ms of each second.
Task<> AddLatencyBursts(Scenario& scenario, SimulatedNode& node) {
  for (bool is_delayed = true;; is_delayed = !is_delayed) {
    for (const SimulatedNode& peer : scenario.nodes()) {
      if (&peer == &node) continue;
      const Duration delay = is_delayed ? 8ms : 0ms;
      scenario.simulation().network().SetLinkDelay(node.name(), peer.name(), delay);
      scenario.simulation().network().SetLinkDelay(peer.name(), node.name(), delay);
    }
    co_await node.machine().Sleep(is_delayed ? 400ms : 600ms);
  }
}

TEST(TransferRateScenario, RepairKeepsItsRateThroughUnrelatedLatencyBursts) {
  Scenario scenario("repair with latency bursts", MakeOptions({.node_count = 4, .shard_count = 1}));
  LoadValues(scenario, kDataBytes);
  scenario.simulation().network().options().bytes_per_second = kLinkBytesPerSecond;
  scenario.StartLoad();
  {
    SimulatedNode& primary = scenario.GetPrimaryNode(scenario.source_shard());
    const SpawnedTask bursts(primary.machine(), AddLatencyBursts(scenario, primary));
    SimulatedNode& replica = scenario.FindReplicaNode();
    const std::string spare_name = scenario.FindSpareNode().name();
    scenario.InjectFault(FaultKind::kCrash, replica, 1min);
    scenario.RunFor(5s);
    scenario.SubmitAdminCommand({"replace-node", replica.name(), spare_name});
    WaitForProbe(scenario, "transfer.offered");
    const Duration start_time = scenario.GetElapsedTime();
    WaitForProbe(scenario, "sync.installed");
    const double seconds = ToFractionalSeconds(scenario.GetElapsedTime() - start_time);
    EXPECT_GT(kDataBytes / seconds, 32e6);
  }
  scenario.simulation().network().HealLinks();
  scenario.HealAndCheckConvergence();
}

TEST(TransferRateScenario, RepairsOfALostNodeTakeDifferentSources) {
  // Every shard has copies on n1 and n2, and n0 and n3 share a zone.
  Scenario scenario("spread repairs", {.node_count = 4, .shard_count = 4, .zone_count = 3});
  scenario.RunAdminCommand({"balancer", "pause"});
  for (uint32_t shard = 0; shard < 4; ++shard) {
    if (scenario.GetPrimaryNode(ShardId{shard}).name() == "n1") continue;
    scenario.RunAdminCommand({"failover", std::to_string(shard), "n1"});
    scenario.WaitUntilSettled();
  }
  std::multiset<std::string> sources;
  scenario.InjectFault(FaultKind::kCrash, scenario.GetNode("n0"), 1h);
  scenario.RunFor(5s);
  scenario.RunAdminCommand({"drain-node", "n0"});
  scenario.WaitUntil("the repairs end", [&] {
    return std::ranges::all_of(scenario.GetView().operations,
                               [](const auto& entry) { return entry.second.record.IsFinished(); });
  });
  for (const auto& [id, operation] : scenario.GetView().operations) {
    if (operation.record.type == OperationType::kSync) sources.insert(operation.record.source_node);
  }
  EXPECT_EQ(sources, (std::multiset<std::string>{"n1", "n2"}));
}

TEST(TransferRateScenario, CopiesVerifyTheirStagedFilesAtTheSameTimeAfterAFailover) {
  constexpr uint64_t kSlotBytes = 48 * kMiB;
  Scenario scenario("resumed migration", MakeOptions({.node_count = 6}));
  LoadValues(scenario, kSlotBytes);
  scenario.simulation().network().options().bytes_per_second = 8 * kMiB;
  for (SimulatedNode& node : scenario.nodes()) node.disk().options().bytes_per_second = 16 * kMiB;
  scenario.RequestMigration();
  const OperationId id = scenario.GetView().operations.rbegin()->first;
  const auto get_migration = [&] { return scenario.GetView().operations.at(id).record; };
  WaitForProbe(scenario, "transfer.offered");
  const Duration start_time = scenario.GetElapsedTime();
  scenario.WaitUntil("most files have arrived",
                     [&] { return get_migration().bytes_done > kSlotBytes * 8 / 10; });
  const Duration failover_time = scenario.GetElapsedTime();
  const ShardRecord target = scenario.GetShard(scenario.target_shard());
  const auto replica = std::ranges::find_if(
      target.members, [&](const Member& member) { return member.copy != target.primary; });
  scenario.SubmitAdminCommand({"failover", std::to_string(target.id.value), replica->node});
  scenario.WaitUntil("the migration reports its verification",
                     [&] { return get_migration().detail.starts_with("verifying"); });
  WaitForProbe(scenario, "migration.importing");
  EXPECT_LT(scenario.GetElapsedTime() - failover_time, failover_time - start_time);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.GetOwner(), scenario.target_shard());
}

}  // namespace
}  // namespace pinkv
