// Raising the cluster's format level, and converting the files of older releases.
#include <gmock/gmock.h>

#include "cluster/metadata/json.h"
#include "cluster/metadata/record_access.h"
#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

ClusterOptions MakeLevel4Options() {
  ClusterOptions options{.node_count = 3, .shard_count = 1};
  options.node.format_level = kVersion04FormatLevel;
  options.node.repair_delay = 1min;
  return options;
}

// The cluster may have written formats that this node cannot read.
TEST(UpgradeScenario, DrainedNodeOfAnOlderReleaseIsNoReplacement) {
  Scenario scenario("drained older node", {.node_count = 3, .shard_count = 1});
  const auto run_task = [&](auto task) {
    return scenario.simulation().RunTask(scenario.client_machine(), std::move(task));
  };
  const NodeRecord drained_node{.name = "drained",
                                .seed_endpoint = {"127.0.0.98", 7000},
                                .is_retired = true,
                                .format_level = kVersion04FormatLevel};
  const auto client = scenario.metadata().CreateClient(scenario.client_machine());
  ASSERT_TRUE(run_task(SwapRecord(*client, drained_node, 0)));
  scenario.RunFor(1s);
  const Result<std::string> reply =
      run_task(CallAdminCommand(scenario.client_machine(), scenario.GetNode("n0").GetSeedEndpoint(),
                                {"replace-node", "n1", "drained"}, 30s));
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, HasSubstr("upgrade it"));
  EXPECT_FALSE(scenario.GetView().HasNodeFlag("n1", &NodeRecord::is_retired));
}

TEST(UpgradeScenario, DeadNodeOfAnOlderReleaseIsNamedUntilItIsDrained) {
  Scenario scenario("dead older node", {.node_count = 3, .shard_count = 1});
  const auto fetch_status = [&] {
    const Endpoint seed = scenario.GetPrimaryNode(ShardId{0}).GetSeedEndpoint();
    auto call = CallAdminCommand(scenario.client_machine(), seed, {"status"}, 5s);
    return Json::parse(
        scenario.simulation().RunTask(scenario.client_machine(), std::move(call)).value());
  };
  const NodeRecord dead_node{.name = "dead",
                             .seed_endpoint = {"127.0.0.99", 7000},
                             .is_down = true,
                             .is_lost = true,
                             .format_level = kFormatLevel - 1};
  const auto client = scenario.metadata().CreateClient(scenario.client_machine());
  ASSERT_TRUE(
      scenario.simulation().RunTask(scenario.client_machine(), SwapRecord(*client, dead_node, 0)));
  scenario.RunFor(3s);
  const Json status = fetch_status();
  EXPECT_EQ(status.at("healthy"), true);
  ASSERT_FALSE(status.at("conditions").empty());
  for (const Json& condition : status.at("conditions")) {
    EXPECT_EQ(condition.at("name"), "upgrade_incomplete");
    EXPECT_THAT(condition.at("detail").get<std::string>(),
                testing::AllOf(HasSubstr("dead (down)"), HasSubstr("drain-node")));
  }

  scenario.SubmitAdminCommand({"drain-node", "dead"});
  scenario.RunFor(10s);
  EXPECT_TRUE(scenario.GetView().CheckFormatLevel(kFormatLevel));
  EXPECT_EQ(fetch_status().at("conditions"), Json::array());
}

TEST(UpgradeScenario, ClusterRecordExcludesOlderReleasesOnceNoneIsLeft) {
  Scenario scenario("completed upgrade", MakeLevel4Options());
  const auto client = scenario.metadata().CreateClient(scenario.client_machine());
  const auto run_task = [&](auto task) {
    return scenario.simulation().RunTask(scenario.client_machine(), std::move(task)).value();
  };
  const auto fetch_record_version = [&] {
    return Json::parse(run_task(client->Get(GetRecordKey(ClusterRecord{}))).value.value())
        .at("version")
        .get<int>();
  };
  const NodeRecord older_node{.name = "older",
                              .seed_endpoint = {"127.0.0.99", 7000},
                              .is_down = true,
                              .is_lost = true,
                              .format_level = kVersion04FormatLevel};
  run_task(SwapRecord(*client, older_node, 0));
  for (SimulatedNode& node : scenario.nodes()) {
    scenario.UpgradeNode(node);
    scenario.RunFor(10s);
    ASSERT_EQ(scenario.GetView().nodes.at(node.name()).record.format_level, kFormatLevel);
  }
  EXPECT_EQ(fetch_record_version(), 2);

  const NodeRecord drained_node{.name = "drained",
                                .seed_endpoint = {"127.0.0.98", 7000},
                                .is_retired = true,
                                .format_level = kVersion04FormatLevel};
  run_task(SwapRecord(*client, drained_node, 0));
  scenario.SubmitAdminCommand({"drain-node", "older"});
  scenario.RunFor(10s);
  EXPECT_EQ(fetch_record_version(), 2);

  scenario.RunFor(40s);
  ASSERT_TRUE(scenario.GetView().HasNodeFlag("drained", &NodeRecord::is_down));
  EXPECT_EQ(fetch_record_version(), 4);
  EXPECT_TRUE(scenario.GetView().IsFormatLevel6Enabled());
}

// One shard on small disks, whose copies write unsalted files until FinishUpgrade.
class UnsaltedShard : public Scenario {
 public:
  static constexpr int kKeysPerBatch = 500;

  UnsaltedShard(std::string_view name, Duration scrub_interval)
      : Scenario(name, MakeOptions(scrub_interval)) {
    SetWritesSaltedFiles(false);
  }

  void FinishUpgrade() { SetWritesSaltedFiles(true); }

  // The keys of a batch share a slot, so an unsalted segment has no index copy.
  std::string WriteBatch(int batch) {
    std::vector<std::string> command = {"MSET"};
    for (int index = 0; index < kKeysPerBatch; ++index) {
      command.insert(command.end(), {fmt::format("{{{}}}{}", batch, index), "0123456789"});
    }
    return CallPrimary(command);
  }

  size_t CountUnsaltedFiles() {
    size_t file_count = 0;
    for (SimulatedNode& node : nodes()) {
      for (const auto& entry : node.FindCopy({0})->store.leases().current_checkpoint().files) {
        file_count += size_t{entry.file->salt() == 0};
      }
    }
    return file_count;
  }

 private:
  static ClusterOptions MakeOptions(Duration scrub_interval) {
    ClusterOptions options{.node_count = 3, .shard_count = 1, .disk = {.capacity_bytes = 8 * kMiB}};
    options.node.memory_bytes = 256 * kMiB;
    options.node.scrub_interval = scrub_interval;
    return options;
  }

  void SetWritesSaltedFiles(bool is_enabled) {
    for (SimulatedNode& node : nodes()) {
      node.FindCopy({0})->store.context().files.set_writes_salted_files(is_enabled);
    }
  }
};

TEST(UpgradeScenario, DeletionsFreeSpaceOnADiskThatIsFullOfUnsaltedFiles) {
  UnsaltedShard scenario("deletions after an upgrade", 24h);
  int batch_count = 0;
  while (scenario.WriteBatch(batch_count) == R"("OK")") ++batch_count;
  scenario.RunFor(5s);
  scenario.FinishUpgrade();
  for (int batch = 0; batch < batch_count; ++batch) {
    std::vector<std::string> command = {"DEL"};
    for (int index = 0; index < UnsaltedShard::kKeysPerBatch; index += 5) {
      command.push_back(fmt::format("{{{}}}{}", batch, index));
    }
    ASSERT_EQ(scenario.CallPrimary(command), "100");
    scenario.RunFor(200ms);
  }
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.WriteBatch(0), R"("OK")");
}

TEST(UpgradeScenario, NewValuesAreSaltedWhileSpaceIsScarce) {
  UnsaltedShard scenario("new values, scarce space", 24h);
  Store& store = scenario.GetPrimaryNode({0}).FindCopy({0})->store;
  ASSERT_EQ(scenario.WriteBatch(0), R"("OK")");
  const auto request_too_much_space = [](StorageContext& context) -> Task<> {
    while (
        !co_await context.disk_space->Reserve(context.runtime, SpacePriority::kSync, UINT64_MAX)) {
      co_await context.runtime.Sleep(1s);
    }
  };
  TaskScope waiting_sync(store.context().runtime);
  waiting_sync.Spawn(request_too_much_space(store.context()));
  scenario.RunFor(2s);
  ASSERT_GE(scenario.CountUnsaltedFiles(), 3);
  scenario.FinishUpgrade();
  ASSERT_EQ(scenario.CallPrimary({"SET", "key", "<new value>"}), R"("OK")");
  scenario.RunFor(2s);
  ASSERT_TRUE(store.context().MustMinimizeGarbage());
  SimulatedDisk& disk = scenario.GetPrimaryNode({0}).disk();
  const FileSet& files = store.leases().current_checkpoint().files;
  const auto entry = std::ranges::find_if(files, [&](const FileSetEntry& candidate) {
    return disk.ReadFile(candidate.file->data_file()->path())->contains("<new value>");
  });
  ASSERT_NE(entry, files.end());
  EXPECT_NE(entry->file->salt(), 0);
}

TEST(UpgradeScenario, SaltedTombstonesDoNotExhaustTheReserve) {
  UnsaltedShard scenario("fast deletions", 24h);
  scenario.FinishUpgrade();
  int batch_count = 0;
  while (scenario.WriteBatch(batch_count) == R"("OK")") ++batch_count;
  scenario.RunFor(5s);
  for (int batch = 0; batch < batch_count; batch += 2) {
    std::vector<std::string> command = {"DEL"};
    for (int index = 0; index < UnsaltedShard::kKeysPerBatch; ++index) {
      command.push_back(fmt::format("{{{}}}{}", batch, index));
    }
    ASSERT_EQ(scenario.CallPrimary(command), "500");
    for (SimulatedNode& node : scenario.nodes()) {
      ASSERT_GE(node.disk().options().capacity_bytes - node.disk().GetUsedBytes(),
                scenario.options().node.segment_size_bytes);
    }
  }
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.WriteBatch(0), R"("OK")");
}

// Few schedules exhaust the reserve without pacing, so this checks the rate itself.
TEST(UpgradeScenario, DeletionsArePacedBelowThreeQuartersOfTheReserve) {
  UnsaltedShard scenario("paced deletions", 24h);
  scenario.FinishUpgrade();
  int batch_count = 0;
  while (scenario.WriteBatch(batch_count) == R"("OK")") ++batch_count;
  scenario.RunFor(5s);
  const uint64_t segment_bytes = scenario.options().node.segment_size_bytes;
  const auto limit_free_space = [&] {
    for (SimulatedNode& node : scenario.nodes()) {
      // About half of the reserve.
      node.disk().options().capacity_bytes = node.disk().GetUsedBytes() + 5 * segment_bytes;
    }
  };
  limit_free_space();
  scenario.RunFor(2s);
  const Store& store = scenario.GetPrimaryNode({0}).FindCopy({0})->store;
  const LogAddress start_address = store.commit_address();
  const Duration start_time = scenario.GetElapsedTime();
  for (int batch = 0; batch < batch_count; batch += 2) {
    std::vector<std::string> command = {"DEL"};
    for (int index = 0; index < UnsaltedShard::kKeysPerBatch; index += 5) {
      command.push_back(fmt::format("{{{}}}{}", batch, index));
    }
    ASSERT_EQ(scenario.CallPrimary(command), "100");
    limit_free_space();
  }
  const uint64_t window_count = (scenario.GetElapsedTime() - start_time) / 100ms + 1;
  // The limit is a sixteenth of a segment, which the last DEL of a window exceeds.
  EXPECT_LE((store.commit_address() - start_address) / window_count, segment_bytes / 16 + 4 * kKiB);
}

TEST(UpgradeScenario, FilesAreConvertedOnASmallDisk) {
  UnsaltedShard scenario("conversion on a small disk", 10s);
  ASSERT_EQ(scenario.WriteBatch(0), R"("OK")");
  scenario.RunAdminCommand({"verify", "0"});
  ASSERT_GE(scenario.CountUnsaltedFiles(), 3);
  scenario.FinishUpgrade();
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.CountUnsaltedFiles(), 0);
}

TEST(UpgradeScenario, LeasedFileIsConvertedOnlyAfterItsRelease) {
  UnsaltedShard scenario("conversion of leased files", 10s);
  ASSERT_EQ(scenario.WriteBatch(0), R"("OK")");
  scenario.RunAdminCommand({"verify", "0"});
  SimulatedNode& node = scenario.GetPrimaryNode({0});
  LeaseRegistry& leases = node.FindCopy({0})->store.leases();
  Result<CheckpointLease> lease = scenario.simulation().RunTask(
      node.machine(), leases.AcquireCheckpointLease(
                          {.id = LeaseId{1}, .holder = "backup", .slots = SlotSet::All()}));
  ASSERT_TRUE(lease);
  scenario.FinishUpgrade();
  scenario.RunFor(20s);
  ASSERT_TRUE(lease->CheckValid());
  ASSERT_FALSE(lease->checkpoint().files.empty());
  EXPECT_EQ(scenario.CountUnsaltedFiles(), lease->checkpoint().files.size());
  lease->Release();
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.CountUnsaltedFiles(), 0);
}

}  // namespace
}  // namespace pinkv
