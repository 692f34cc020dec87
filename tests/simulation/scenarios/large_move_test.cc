// Moves of several times the memory limit. tests/cluster checks their memory on real processes.
#include <gtest/gtest.h>

#include <numeric>

#include "simulation/scenarios/scenario.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {
namespace {

constexpr uint64_t kMemoryBytes = 16 * kMiB;
constexpr uint64_t kValueBytes = 32 * kKiB;

ClusterOptions MakeOptions() {
  ClusterOptions options{.node_count = 7};
  options.node.memory_bytes = kMemoryBytes;
  options.node.segment_size_bytes = kMiB;
  return options;
}

void LoadFourTimesTheMemory(Scenario& scenario) {
  scenario.CreateSortedSet(scenario.MakeKey("leaderboard"), 20'000);
  for (uint64_t index = 0; index < 4 * kMemoryBytes / kValueBytes; ++index) {
    scenario.CallPrimary({"SET", scenario.MakeKey(fmt::format("value{}", index)),
                          MakeRandomBytes(index, kValueBytes)});
  }
  scenario.simulation().network().options().bytes_per_second = 14 * kMiB;
  scenario.StartLoad();
}

// Returns the bytes per second between consecutive progress reports of the running operation.
std::vector<double> MeasureCopyRates(Scenario& scenario, OperationType type) {
  std::vector<double> rates;
  uint64_t bytes_done = 0;
  Duration report_time{};
  scenario.WaitUntil("the files are copied", [&] {
    for (const auto& [id, versioned] : scenario.GetView().operations) {
      const OperationRecord& operation = versioned.record;
      if (operation.type != type || operation.bytes_total < 4 * kMemoryBytes) continue;
      if (operation.bytes_done == operation.bytes_total) return true;
      if (operation.bytes_done == bytes_done) continue;
      const Duration interval = scenario.GetElapsedTime() - report_time;
      if (bytes_done > 0) {
        rates.push_back(static_cast<double>(operation.bytes_done - bytes_done) /
                        ToFractionalSeconds(interval));
      }
      bytes_done = operation.bytes_done;
      report_time += interval;
    }
    return false;
  });
  return rates;
}

void ExpectSteadyRateWithoutFailover(Scenario& scenario, OperationType type) {
  const uint64_t election_count = scenario.GetProbeCount("failover.reserved");
  const std::vector<double> rates = MeasureCopyRates(scenario, type);
  ASSERT_GE(rates.size(), 6);
  // The pacing varies between reports, but no quarter of the copy is slow, and it never stops.
  const auto compute_mean = [](std::span<const double> values) {
    return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
  };
  const size_t quarter_size = rates.size() / 4;
  for (size_t index = 0; index + quarter_size <= rates.size(); ++index) {
    EXPECT_GE(compute_mean(std::span(rates).subspan(index, quarter_size)), compute_mean(rates) / 2)
        << testing::PrintToString(rates);
  }
  // A probe uses a quarter of the floor.
  EXPECT_GE(std::ranges::min(rates), BackgroundScheduler::kMinLinkRate / 4);
  EXPECT_EQ(scenario.GetProbeCount("failover.reserved"), election_count);
  scenario.HealAndCheckConvergence();
}

TEST(LargeMoveScenario, MigrationHasASteadyRate) {
  Scenario scenario("large migration", MakeOptions());
  LoadFourTimesTheMemory(scenario);
  scenario.RequestMigration();
  ExpectSteadyRateWithoutFailover(scenario, OperationType::kMigration);
}

TEST(LargeMoveScenario, SyncHasASteadyRate) {
  Scenario scenario("large sync", MakeOptions());
  LoadFourTimesTheMemory(scenario);
  scenario.SubmitAdminCommand(
      {"replace-node", scenario.FindReplicaNode().name(), scenario.FindSpareNode().name()});
  ExpectSteadyRateWithoutFailover(scenario, OperationType::kSync);
}

}  // namespace
}  // namespace pinkv
