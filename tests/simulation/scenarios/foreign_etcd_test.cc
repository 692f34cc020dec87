// An etcd that no longer holds the records of the running cluster.
#include <gtest/gtest.h>

#include "node/admin/node_report.h"
#include "node/supervision/etcd_restore_check.h"
#include "node/supervision/fenced_metadata.h"
#include "node/supervision/saved_metadata.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};

TEST(ForeignEtcdScenario, CopiesNeitherJoinAnotherClusterNorDeleteTheirData) {
  Scenario scenario("another cluster replaces the records", {.node_count = 3, .shard_count = 1});
  scenario.CallPrimary({"SET", "key", "value"});
  const ShardRecord shard = scenario.GetShard(kShard);
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  MetadataTransaction transaction;
  const auto add_record = [&](const auto& record) {
    transaction.writes.push_back({GetRecordKey(record), EncodeRecord(record)});
  };
  add_record(ClusterRecord{.cluster_id = 2, .initial_shard_count = 1, .created_shard_count = 1});
  add_record(ShardRecord{.id = kShard, .initial_slots = SlotSet::All()});
  add_record(PlacementRecord{.id = kShard, .nodes = {"n0", "other1", "other2"}});
  const Revision revision = scenario.metadata().Commit(transaction).value();

  // The replicas' elections read etcd.
  primary.machine().Pause();
  scenario.RunFor(10s);
  primary.machine().Resume();
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.metadata().history().back().revision, revision);
  SimulatedMachine& client = scenario.client_machine();
  for (const Member& member : shard.members) {
    EXPECT_EQ(scenario.simulation().RunTask(
                  client, SendCommand(client, member.GetClientEndpoint(), {"STRLEN", "key"})),
              "5");
  }
}

TEST(ForeignEtcdScenario, NoWriteReachesAnotherClusterBeforeTheWatchReportsIt) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("node");
  SimulatedMetadata etcd(machine, /*seed=*/1);
  const auto write_cluster = [&](const ClusterRecord& cluster) {
    return etcd.Commit({.writes = {{GetRecordKey(cluster), EncodeRecord(cluster)}}}).value();
  };
  const MetadataFence fence{.cluster_id = 1};
  const auto metadata = CreateFencedMetadata(etcd.CreateClient(machine), fence);
  const auto write_node = [&](std::string name) {
    return simulation.RunTask(machine,
                              SwapRecord(*metadata, NodeRecord{.name = std::move(name)}, 0));
  };
  write_cluster({.cluster_id = 1});
  EXPECT_TRUE(write_node("first"));
  write_cluster({.cluster_id = 1, .last_backup_at = 5});
  EXPECT_TRUE(write_node("second"));
  const Revision revision = write_cluster({.cluster_id = 2});
  EXPECT_FALSE(write_node("third"));
  EXPECT_EQ(etcd.history().back().revision, revision);
}

TEST(ForeignEtcdScenario, NoWriteReachesARestoredEtcdBeforeTheNextListing) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("node");
  SimulatedMetadata etcd(machine, /*seed=*/1);
  const ClusterRecord cluster{.cluster_id = 1};
  const Revision revision =
      etcd.Commit({.writes = {{GetRecordKey(cluster), EncodeRecord(cluster)}}}).value();
  ClusterView view{.cluster = cluster, .cluster_revision = revision};
  MetadataFence fence{.cluster_id = 1};
  fence.view.Replace(std::make_shared<ClusterView>(view));
  const auto metadata = CreateFencedMetadata(etcd.CreateClient(machine), fence);
  etcd.faults().broken_watch_probability = 1;
  simulation.RunTask(machine, metadata->Watch("/", revision - 1, [](const auto&) {}));
  EXPECT_TRUE(simulation.RunTask(machine, SwapRecord(*metadata, NodeRecord{.name = "first"}, 0)));

  view.routes[kShard].revision = revision + 10;
  fence.view.Replace(std::make_shared<ClusterView>(view));
  EXPECT_FALSE(simulation.RunTask(machine, SwapRecord(*metadata, NodeRecord{.name = "second"}, 0)));
}

TEST(ForeignEtcdScenario, NoWriteReachesARestoredEtcdBeforeTheWatchBreaks) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("node");
  SimulatedMetadata etcd(machine, /*seed=*/1);
  const auto write_record = [&](const auto& record) {
    return etcd.Commit({.writes = {{GetRecordKey(record), EncodeRecord(record)}}}).value();
  };
  const ClusterRecord cluster{.cluster_id = 1};
  const RoutingRecord route{.id = kShard};
  ClusterView view{.cluster = cluster, .cluster_revision = write_record(cluster)};
  const Revision route_revision = write_record(route);
  MetadataFence fence{.cluster_id = 1};
  const auto metadata = CreateFencedMetadata(etcd.CreateClient(machine), fence);
  const auto write_node = [&](std::string name, Revision seen_revision) {
    view.routes[kShard] = {route, seen_revision};
    fence.view.Replace(std::make_shared<ClusterView>(view));
    return simulation.RunTask(machine,
                              SwapRecord(*metadata, NodeRecord{.name = std::move(name)}, 0));
  };
  const Result<Revision> refused = write_node("first", route_revision + 1);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(etcd.history().back().revision, route_revision);
  EXPECT_TRUE(write_node("first", route_revision));
  EXPECT_EQ(write_node("first", route_revision).error().code, ErrorCode::kConflict);

  // The removal of a shard deletes its records.
  const ClusterRecord shrunk{.cluster_id = 1, .removed_shards = {kShard}};
  ASSERT_TRUE(etcd.Commit({.writes = {{GetRecordKey(route), std::nullopt},
                                      {GetRecordKey(shrunk), EncodeRecord(shrunk)}}}));
  EXPECT_TRUE(write_node("second", route_revision));
}

// Its status has the revision from before `concurrent_write_count` writes, and the log index from
// after them.
struct BusyEtcd final : MetadataStore {
  Task<Result<int64_t>> FetchLogSurplus() override {
    revision += concurrent_write_count;
    co_return surplus + concurrent_write_count;
  }
  Task<Result<MetadataEntry>> Get(std::string key) override { co_return MetadataEntry{.key = key}; }
  Task<Result<MetadataSnapshot>> List(std::string /*prefix*/) override {
    co_return MetadataSnapshot{.revision = revision};
  }
  Task<Result<Revision>> Commit(MetadataTransaction /*transaction*/) override {
    co_return ++revision;
  }
  Task<Error> Watch(std::string /*prefix*/, Revision /*revision*/,
                    std::function<void(std::vector<MetadataEntry>)> /*deliver*/) override {
    co_return Error{};
  }
  Task<Result<std::vector<std::string>>> ListAlarms() override {
    co_return std::vector<std::string>();
  }
  bool has_unconfirmed_commit() const override { return false; }

  Revision revision = 10'000;
  int64_t surplus = 0;
  int64_t concurrent_write_count = 0;
};

TEST(ForeignEtcdScenario, BusyEtcdIsNotTakenForARestoredOne) {
  // The second was restored before the node first used it.
  for (const int64_t surplus : {3, -500}) {
    Simulation simulation(1);
    SimulatedMachine& machine = simulation.AddMachine("node");
    ASSERT_TRUE(simulation.RunTask(machine, machine.file_system().CreateDirectories("/data")));
    BusyEtcd etcd;
    const auto check_etcd = [&](int64_t concurrent_write_count) {
      etcd.concurrent_write_count = concurrent_write_count;
      return simulation.RunTask(machine,
                                CheckEtcdNotRestored(machine, etcd, "/data", /*is_bound=*/true));
    };
    etcd.surplus = surplus;
    EXPECT_TRUE(check_etcd(1000));
    EXPECT_TRUE(check_etcd(0)) << surplus;
    etcd.surplus = 3 - etcd.revision;
    EXPECT_FALSE(check_etcd(1000)) << surplus;
  }
}

TEST(ForeignEtcdScenario, NodeOfAnotherClusterCountsAsUnreachable) {
  Scenario scenario("report of another cluster", {.node_count = 3, .shard_count = 1});
  SimulatedMachine& client = scenario.client_machine();
  const auto fetch_report = [&](uint64_t cluster_id) {
    return scenario.simulation().RunTask(
        client, FetchNodeReport(client, scenario.GetView().nodes.at("n0").record,
                                {.cluster_id = cluster_id}));
  };
  const uint64_t cluster_id = scenario.GetView().cluster.value().cluster_id;
  EXPECT_TRUE(fetch_report(cluster_id));
  EXPECT_FALSE(fetch_report(cluster_id + 1));
}

TEST(ForeignEtcdScenario, RestoredEtcdIsDetectedAfterItsRevisionHasCaughtUp) {
  Simulation simulation(1);
  SavedMetadata saved(simulation.AddMachine("node"), "/data");
  ClusterView view{.revision = 20, .cluster = ClusterRecord{.cluster_id = 1}};
  view.shards[kShard].revision = 15;
  ASSERT_TRUE(saved.CheckNoRollback(std::make_shared<ClusterView>(view)));
  view.revision = 1000;
  view.shards[kShard].revision = 10;
  const Status status = saved.CheckNoRollback(std::make_shared<ClusterView>(view));
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("record of shard 0 has revision 10"));
}

TEST(ForeignEtcdScenario, RollbackReportRequiresALostRecord) {
  for (const bool has_lost_record : {false, true}) {
    Simulation simulation(1);
    SimulatedMachine& machine = simulation.AddMachine("node");
    SimulatedMetadata etcd(machine, /*seed=*/1);
    const ClusterRecord cluster{.cluster_id = 1};
    const Revision revision =
        etcd.Commit({.writes = {{GetRecordKey(cluster), EncodeRecord(cluster)}}}).value();
    // The revision of a listing also counts the writes of other programs.
    const ClusterView view{.revision = revision + 5,
                           .cluster = cluster,
                           .cluster_revision = has_lost_record ? revision + 1 : revision};
    SavedMetadata saved(machine, "/data");
    ASSERT_TRUE(saved.CheckNoRollback(std::make_shared<ClusterView>(view)));
    const auto client = etcd.CreateClient(machine);
    ASSERT_TRUE(simulation.RunTask(machine, saved.ReportRollback(*client, "node")));
    EXPECT_EQ(!etcd.List(std::string(kRollbackReportKey)).entries.empty(), has_lost_record);
  }
}

TEST(ForeignEtcdScenario, RestoredEtcdIsDetectedByAnyOlderOrMissingRecord) {
  ClusterView current{.revision = 20, .cluster = ClusterRecord{}, .cluster_revision = 15};
  current.shards[kShard] = {{.reserved_epoch = {3}}, 15};
  current.placements[kShard].revision = current.routes[kShard].revision = 15;
  current.nodes["n0"].revision = 15;
  const auto check_after = [&](const std::function<void(ClusterView&)>& change) {
    Simulation simulation(1);
    SavedMetadata saved(simulation.AddMachine("node"), "/data");
    EXPECT_TRUE(saved.CheckNoRollback(std::make_shared<ClusterView>(current)));
    ClusterView view = current;
    view.revision = 1'000'000;
    change(view);
    return saved.CheckNoRollback(std::make_shared<ClusterView>(view));
  };
  EXPECT_FALSE(check_after([](ClusterView& view) { view.shards.clear(); }));
  EXPECT_FALSE(check_after([](ClusterView& view) { view.cluster_revision = 10; }));
  EXPECT_FALSE(check_after([](ClusterView& view) { view.routes[kShard].revision = 10; }));
  EXPECT_FALSE(check_after([](ClusterView& view) { view.placements[kShard].revision = 10; }));
  EXPECT_FALSE(check_after([](ClusterView& view) { view.nodes["n0"].revision = 10; }));
  // A stale node has written the restored record.
  EXPECT_FALSE(check_after(
      [](ClusterView& view) { view.shards[kShard] = {{.reserved_epoch = {2}}, view.revision}; }));
  EXPECT_TRUE(check_after([](ClusterView& view) {
    view.shards.clear();
    view.placements.clear();
    view.routes.clear();
    view.cluster.value().removed_shards = {kShard};
  }));
}

TEST(ForeignEtcdScenario, LaterRecoveryWithALowerCountIsNoRollback) {
  const auto make_view = [](uint32_t recovery_count, Epoch recovery_epoch) {
    ClusterRecord cluster{.recovery_count = recovery_count,
                          .removed_recoveries = {{ShardId{kShardIdGap}, recovery_epoch}}};
    cluster.recovery_source.recovery_id = recovery_epoch.value;
    return std::make_shared<ClusterView>(ClusterView{.revision = 20, .cluster = cluster});
  };
  Simulation simulation(1);
  SavedMetadata saved(simulation.AddMachine("node"), "/data");
  ASSERT_TRUE(saved.CheckNoRollback(make_view(2, Epoch{1'000'000})));
  const Status status = saved.CheckNoRollback(make_view(1, Epoch{2'000'000}));
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("restart this node")) << status.error().message;
}

}  // namespace
}  // namespace pinkv
