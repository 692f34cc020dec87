// The rates of repairs and migrations between nodes with links of 500 Mbit/s.
#include <gtest/gtest.h>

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

void LoadValuesAndThrottleLinks(Scenario& scenario) {
  for (uint64_t index = 0; index < kDataBytes / kValueBytes; ++index) {
    scenario.CallPrimary({"SET", scenario.MakeKey(fmt::format("value{}", index)),
                          MakeRandomBytes(index, kValueBytes)});
  }
  scenario.RunFor(2s);
  scenario.simulation().network().options().bytes_per_second = kLinkBytesPerSecond;
  scenario.StartLoad();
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
  LoadValuesAndThrottleLinks(scenario);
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

}  // namespace
}  // namespace pinkv
