// Clusters in which most nodes get etcd's changes from a relay.
#include "node/admin/watch_relay.h"

#include <gtest/gtest.h>

#include <set>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

// Node n0 is the relay of its zone.
class WatchRelayScenario : public testing::Test {
 protected:
  static ClusterOptions MakeOptions() {
    ClusterOptions options{.node_count = 13, .shard_count = 4, .zone_count = 3};
    options.node.max_node_count_without_relays = 4;
    return options;
  }

  // Writes to etcd, and returns the time until every running node except `ignored_node` has seen
  // it.
  Duration MeasurePropagation(std::string_view ignored_node = "") {
    const Versioned<RoutingRecord> route = scenario_.GetView().routes.begin()->second;
    const auto client = scenario_.metadata().CreateClient(scenario_.client_machine());
    const Revision revision =
        scenario_.simulation()
            .RunTask(scenario_.client_machine(), SwapRecord(*client, route.record, route.revision))
            .value();
    const Duration start_time = scenario_.GetElapsedTime();
    scenario_.WaitUntil("every node has the write", [&] {
      return std::ranges::all_of(scenario_.nodes(), [&](const SimulatedNode& node) {
        return !node.is_running() || node.name() == ignored_node ||
               node.GetViewRevision() >= revision;
      });
    });
    return scenario_.GetElapsedTime() - start_time;
  }

  void SetUp() override { scenario_.RunFor(12s); }

  Scenario scenario_{testing::UnitTest::GetInstance()->current_test_info()->name(), MakeOptions()};
};

TEST_F(WatchRelayScenario, OnlyRelaysWatchEtcdEvenAfterTheLossOfAZone) {
  EXPECT_EQ(scenario_.metadata().watch_count(), 3);
  EXPECT_LT(MeasurePropagation(), 50ms);
  const uint64_t failure_count = scenario_.GetProbeCount("node.relay_failed");
  for (SimulatedNode& node : scenario_.nodes()) {
    if (node.options().zone == "z0") node.LosePower();
  }
  scenario_.RunFor(5s);
  EXPECT_LT(MeasurePropagation(), 50ms);
  EXPECT_EQ(scenario_.GetProbeCount("node.relay_failed"), failure_count);
}

TEST_F(WatchRelayScenario, AGroupOutlastsAPausedRelayAndReturnsToIt) {
  scenario_.InjectFault(FaultKind::kPause, scenario_.GetNode("n0"), 15s);
  const Duration delay = MeasurePropagation("n0");
  EXPECT_GT(delay, 100ms);
  EXPECT_LT(delay, 1s);
  for (int index = 0; index < 24; ++index) {
    scenario_.RunFor(500ms);
    EXPECT_LT(MeasurePropagation("n0"), 50ms);
  }
  scenario_.RunFor(20s);
  EXPECT_LT(MeasurePropagation(), 50ms);
  scenario_.RunFor(5s);
  EXPECT_EQ(scenario_.metadata().watch_count(), 3);
}

TEST_F(WatchRelayScenario, AGroupNoticesThatItsRelayIsCutOffFromEtcd) {
  scenario_.InjectFault(FaultKind::kEtcdUnreachable, scenario_.GetNode("n0"), 60s);
  const Duration delay = MeasurePropagation("n0");
  EXPECT_GT(delay, 100ms);
  EXPECT_LT(delay, 7s);
}

TEST(WatchRelayTest, AThousandNodesNeedFewWatchesAndNoRelayInAnotherZone) {
  ClusterView view{.cluster = ClusterRecord{}};
  for (int index = 0; index < 1000; ++index) {
    const NodeRecord node{.name = fmt::format("n{}", index),
                          .zone = std::to_string(index % 3),
                          .is_down = index % 7 == 0};
    view.nodes[node.name] = {node};
    EXPECT_EQ(SelectWatchRelay(view, "n1", 64) != nullptr, index >= 64);
  }
  std::set<const NodeRecord*> relays;
  for (const auto& [name, node] : view.nodes) {
    if (node.record.is_down) continue;
    const NodeRecord* relay = *relays.insert(SelectWatchRelay(view, name, 64)).first;
    ASSERT_NE(relay, nullptr);
    EXPECT_FALSE(relay->is_down);
    EXPECT_EQ(relay->zone, node.record.zone);
    EXPECT_EQ(SelectWatchRelay(view, relay->name, 64), relay);
  }
  EXPECT_EQ(relays.size(), 63);
}

TEST(WatchRelayTest, HistoryNeverYieldsPartOfATransaction) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("relay");
  ChangeHistory history(machine);
  const auto read_changes = [&](Revision revision) {
    return simulation.RunTask(machine, history.WaitForChanges(revision, 1s));
  };
  EXPECT_FALSE(read_changes(5));
  history.Reset(5);
  const std::string value(ChangeHistory::kMaxSizeBytes / 3, 'v');
  history.Append(std::array{MetadataEntry{"a", value, 6}, MetadataEntry{"b", value, 6}});
  EXPECT_FALSE(read_changes(4));
  EXPECT_EQ(read_changes(5).value().size(), 2);
  history.Append(std::array{MetadataEntry{"c", value, 7}});
  EXPECT_FALSE(read_changes(5));
  EXPECT_EQ(read_changes(6).value().size(), 1);
  EXPECT_EQ(read_changes(8).value().size(), 0);
}

}  // namespace
}  // namespace pinkv
