// Damage in bytes that a copy keeps for others, in what it needs to open, and on a sole voter.
#include <gmock/gmock.h>

#include <list>

#include "simulation/scenarios/damage_scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

void RestartNodes(Scenario& scenario, const std::vector<SimulatedNode*>& nodes) {
  for (SimulatedNode* node : nodes) node->Crash();
  for (SimulatedNode* node : nodes) node->Start();
  scenario.RunFor(5s);
}

void ExpectNoDamagedCopy(Scenario& scenario) {
  for (const SimulatedNode& node : scenario.nodes()) {
    ASSERT_EQ(CountDirectories(node, ".damaged"), 0) << node.name();
  }
}

ClusterOptions MakeOptions(Duration scrub_interval = 1000h) {
  ClusterOptions options;
  options.node.checkpoint_interval = 1s;
  options.node.scrub_interval = scrub_interval;
  options.node.segment_size_bytes = kMiB;
  return options;
}

void WriteMarkers(Scenario& scenario) {
  for (int index = 0; index < 10; ++index) {
    scenario.CallPrimary(
        {"SET", scenario.MakeKey(std::to_string(index)), fmt::format("<marker {}>", index)});
    scenario.RunFor(200ms);
  }
  scenario.RunFor(4s);
}

void ExpectMarkers(Scenario& scenario) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKey(std::to_string(index))}),
                HasSubstr(fmt::format("<marker {}>", index)));
  }
}

std::vector<SimulatedNode*> ListMemberNodes(Scenario& scenario, ShardId shard) {
  std::vector<SimulatedNode*> nodes;
  for (const Member& member : scenario.GetShard(shard).members) {
    nodes.push_back(&scenario.GetNode(member.node));
  }
  return nodes;
}

void MigrateSlot(Scenario& scenario) {
  scenario.RequestMigration();
  scenario.WaitUntil("the slot has moved",
                     [&] { return scenario.GetOwner() == scenario.target_shard(); });
  scenario.RunFor(5s);
}

std::string FindImportedFile(Scenario& scenario, SimulatedNode& node) {
  const FileSet& files =
      node.FindCopy(scenario.target_shard())->store.leases().current_checkpoint().files;
  return files.at(0).file->data_file()->path();
}

TEST(RetainedDataScenario, QuietShardDeletesImportedFiles) {
  Scenario scenario("quiet import", MakeOptions());
  WriteMarkers(scenario);
  MigrateSlot(scenario);
  SimulatedNode& node = scenario.GetPrimaryNode(scenario.target_shard());
  const std::string path = FindImportedFile(scenario, node);
  scenario.CallCopy(node, scenario.target_shard(), {"FLUSHALL"});
  scenario.RunFor(10s);
  EXPECT_FALSE(node.disk().Exists(path));
}

TEST(RetainedDataScenario, DamagedLeasedLogClosesNoCopy) {
  for (const int damaged_count : {1, 2}) {
    DamageScenario scenario(fmt::format("{} damaged leased logs", damaged_count), MakeOptions());
    SimulatedNode& lagging = scenario.FindReplicaNode();
    lagging.Crash();
    WriteMarkers(scenario);
    const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
    RestartNodes(scenario, voters);
    for (SimulatedNode* node : voters) {
      if (damaged_count == 2 || node == &scenario.GetPrimaryNode(kShard)) {
        DamageText(*node, ".log", "<marker 3>");
      }
    }
    const uint64_t sync_count = scenario.GetProbeCount("sync.installed");
    lagging.Start();
    scenario.RunFor(20s);
    ASSERT_NO_FATAL_FAILURE(ExpectNoDamagedCopy(scenario));
    EXPECT_EQ(scenario.GetProbeCount("sync.installed") - sync_count, damaged_count - 1);
    scenario.HealAndCheckData();
    ExpectMarkers(scenario);
  }
}

TEST(RetainedDataScenario, DamagedLeasedImportClosesNoCopy) {
  for (const bool is_in_directory : {false, true}) {
    Scenario scenario(fmt::format("damaged import, is_in_directory={}", is_in_directory),
                      MakeOptions(/*scrub_interval=*/1s));
    WriteMarkers(scenario);
    std::vector<SimulatedNode*> nodes = ListMemberNodes(scenario, scenario.target_shard());
    // The first node receives the administrative commands.
    std::ranges::sort(nodes, {}, &SimulatedNode::name);
    SimulatedNode& lagging = *nodes.back();
    nodes.pop_back();
    lagging.Crash();
    scenario.RunFor(10s);
    MigrateSlot(scenario);
    for (int index = 0; SimulatedNode* node : nodes) {
      const std::string path = FindImportedFile(scenario, *node);
      const std::string content = node->disk().ReadFile(path).value();
      const size_t marker_offset = content.find(fmt::format("<marker {}>", ++index));
      node->FlipBit(path, is_in_directory ? content.size() - 4 : marker_offset, 0);
    }
    scenario.RunFor(10s);
    if (is_in_directory) RestartNodes(scenario, nodes);
    lagging.Start();
    scenario.RunFor(20s);
    ASSERT_NO_FATAL_FAILURE(ExpectNoDamagedCopy(scenario));
    scenario.HealAndCheckConvergence();
    ExpectMarkers(scenario);
  }
}

void DamageImportedFiles(SimulatedNode& node, ShardId shard) {
  for (const FileRef& file :
       node.FindCopy(shard)->store.context().files.List(FileKind::kValueSegment)) {
    const size_t offset = node.disk().ReadFile(file->path())->find("<marker 3>");
    if (offset != std::string::npos) node.FlipBit(file->path(), offset, 0);
  }
}

// Just before the primary logs an import, damages its files and makes `replica_count` replicas
// discard theirs, as they do after a lost connection. Commits are slow until the import is fetched.
void DamageUnappliedImport(Scenario& scenario, size_t replica_count,
                           bool restarts_replicas = false) {
  WriteMarkers(scenario);
  const ShardId shard = scenario.target_shard();
  SimulatedNode& primary = scenario.GetPrimaryNode(shard);
  std::vector<SimulatedNode*> replicas = ListMemberNodes(scenario, shard);
  std::erase(replicas, &primary);
  SimulatedNetwork& network = scenario.simulation().network();
  scenario.RequestMigration();
  scenario.RunUntilProbe("migration.importing", [&](auto&&...) {
    DamageImportedFiles(primary, shard);
    network.SetLinkDelay(primary.name(), replicas[0]->name(), 5ms);
    network.SetLinkDelay(primary.name(), replicas[1]->name(), 150ms);
  });
  const auto discard_import = [](Store& store) -> Task<> {
    const ImportId id = store.ListUnusedImports().at(0);
    DownloadTable& staging = store.leases().staging();
    for (const StagedFile& file : staging.ListFiles({id.value}))
      staging.Remove({id.value}, file.id);
    const Status status = co_await store.DiscardImport(id);
    EXPECT_TRUE(status);
  };
  std::list<TaskScope> scopes;
  for (SimulatedNode* replica : std::span(replicas).first(replica_count)) {
    scopes.emplace_back(replica->machine()).Spawn(discard_import(replica->FindCopy(shard)->store));
  }
  scenario.RunFor(200ms);
  EXPECT_GE(scenario.GetProbeCount("replication.missing_import"), replica_count);
  for (SimulatedNode* replica : replicas) network.SetLinkDelay(primary.name(), replica->name(), 0s);
  if (restarts_replicas) {
    scenario.RunFor(1500ms);
    scopes.clear();
    RestartNodes(scenario, replicas);
  }
  scenario.RunFor(40s);
  EXPECT_EQ(scenario.GetOwner(), shard);
  ExpectMarkers(scenario);
}

void ExpectPrimarySurvivesUnappliedImport(size_t replica_count, std::string_view name_suffix = "") {
  Scenario scenario(fmt::format("{} replicas lack a damaged import{}", replica_count, name_suffix),
                    MakeOptions());
  const CopyId primary = scenario.GetShard(scenario.target_shard()).primary;
  DamageUnappliedImport(scenario, replica_count);
  EXPECT_TRUE(scenario.GetShard(scenario.target_shard()).FindMember(primary) != nullptr)
      << "the copy was replaced";
  scenario.HealAndCheckConvergence();
}

TEST(RetainedDataScenario, DamagedUnappliedImportClosesNoCopy) {
  ExpectPrimarySurvivesUnappliedImport(/*replica_count=*/1);
}

TEST(RetainedDataScenario, OnlyHolderOfADamagedImportIsNotReplaced) {
  // With some seeds, an election removes the record before the copy closes.
  for (int index = 0; index < 10; ++index) {
    ExpectPrimarySurvivesUnappliedImport(/*replica_count=*/2, fmt::format(", seed {}", index));
  }
}

TEST(RetainedDataScenario, OnlyHolderOfADamagedImportDoesNotBlockItsShard) {
  Scenario scenario("the only holder of a damaged import", MakeOptions());
  DamageUnappliedImport(scenario, /*replica_count=*/2);
  scenario.HealAndCheckConvergence();
}

// Restarted voters cannot seal without the holder's reply, unless its copy is replaced.
TEST(RetainedDataScenario, OnlyHolderOfADamagedImportDoesNotBlockRestartedVoters) {
  for (int index = 0; index < 10; ++index) {
    Scenario scenario(fmt::format("damaged import, restarted voters, seed {}", index),
                      MakeOptions());
    DamageUnappliedImport(scenario, /*replica_count=*/2, /*restarts_replicas=*/true);
    scenario.HealAndCheckConvergence();
  }
}

TEST(RetainedDataScenario, DamagedStagedImportClosesNoCopy) {
  Scenario scenario("damaged staged import", MakeOptions());
  WriteMarkers(scenario);
  const ShardId shard = scenario.target_shard();
  const CopyId primary_copy = scenario.GetShard(shard).primary;
  SimulatedNode& primary = scenario.GetPrimaryNode(shard);
  // The replicas must not receive the files while the primary downloads them.
  const auto set_out_of_inodes = [&](bool is_out_of_inodes) {
    for (SimulatedNode* node : ListMemberNodes(scenario, shard)) {
      if (node != &primary) node->disk().options().is_out_of_inodes = is_out_of_inodes;
    }
  };
  scenario.RequestMigration();
  set_out_of_inodes(true);
  scenario.RunUntilProbe("migration.copied",
                         [&](auto&&...) { DamageImportedFiles(primary, shard); });
  set_out_of_inodes(false);
  scenario.RunFor(30s);
  EXPECT_GT(scenario.GetProbeCount("migration.copied"), 1);
  EXPECT_EQ(scenario.GetOwner(), shard);
  EXPECT_TRUE(scenario.GetShard(shard).FindMember(primary_copy) != nullptr);
  scenario.HealAndCheckConvergence();
  ExpectMarkers(scenario);
}

TEST(RecoveryDamageScenario, LogDamageBeforeTheCutIsSkipped) {
  DamageScenario scenario("unscrubbed log damage", MakeOptions());
  WriteMarkers(scenario);
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  for (int index = 0; SimulatedNode* node : voters) {
    DamageText(*node, ".log", fmt::format("<marker {}>", index += 3));
  }
  RestartNodes(scenario, voters);
  ASSERT_NO_FATAL_FAILURE(ExpectNoDamagedCopy(scenario));
  scenario.HealAndCheckData();
  ExpectMarkers(scenario);
}

TEST(RecoveryDamageScenario, ScrubberRepairsLogHeadersAndStateFiles) {
  for (const char* suffix : {".log", "/manifest", "/identity"}) {
    DamageScenario scenario(fmt::format("scrubbed {}", suffix), MakeOptions(/*scrub_interval=*/1s));
    WriteMarkers(scenario);
    const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
    for (SimulatedNode* node : voters) {
      for (const std::string& path : ListFiles(*node, suffix)) node->FlipBit(path, 1, 0);
    }
    scenario.RunFor(5s);
    RestartNodes(scenario, voters);
    for (SimulatedNode* node : voters) {
      ASSERT_NE(node->FindCopy(kShard), nullptr);
      ASSERT_EQ(node->FindCopy(kShard)->store.state(), StoreState::kComplete);
    }
    scenario.HealAndCheckData();
    ExpectMarkers(scenario);
  }
}

TEST(RecoveryDamageScenario, ScrubberRepairsDamageThatARestartCannotCorrect) {
  for (const char* suffix : {".log", "/manifest"}) {
    DamageScenario scenario(fmt::format("two wrong bytes in {}", suffix),
                            MakeOptions(/*scrub_interval=*/1s));
    WriteMarkers(scenario);
    const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
    for (SimulatedNode* node : voters) {
      for (const std::string& path : ListFiles(*node, suffix)) {
        // In a manifest, these offsets are in the checksum and in the bytes that it covers.
        for (const uint64_t offset : {8, 16}) node->FlipBit(path, offset, 0);
      }
    }
    scenario.RunFor(5s);
    RestartNodes(scenario, voters);
    ASSERT_NO_FATAL_FAILURE(ExpectNoDamagedCopy(scenario));
    scenario.HealAndCheckData();
    ExpectMarkers(scenario);
  }
}

TEST(RecoveryDamageScenario, ScrubberRewritesADamagedCopyIdentity) {
  DamageScenario scenario("damaged copy identity", MakeOptions(/*scrub_interval=*/1s));
  SimulatedNode& node = scenario.GetPrimaryNode(kShard);
  const std::string path = node.FindCopy(kShard)->store.context().files.directory() + "/identity";
  const std::optional<std::string> expected = node.disk().ReadFile(path);
  node.FlipBit(path, 1, 0);
  scenario.RunFor(5s);
  EXPECT_EQ(node.disk().ReadFile(path), expected);
}

TEST(RecoveryDamageScenario, FlippedBitInABlockIndexIsCorrected) {
  DamageScenario scenario("flipped index bits", MakeOptions());
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  std::vector<std::pair<SimulatedNode*, std::string>> damaged_files;
  for (SimulatedNode* node : voters) {
    for (const auto& entry : node->FindCopy(kShard)->store.leases().current_checkpoint().files) {
      const DataFile& file = *entry.file->data_file();
      if (file.kind() != FileKind::kRangeRun) continue;
      node->FlipBit(file.path(), entry.file->sections().data_end() - 20, 3);
      damaged_files.emplace_back(node, file.path());
    }
  }
  ASSERT_GE(damaged_files.size(), voters.size());
  RestartNodes(scenario, voters);
  ASSERT_NO_FATAL_FAILURE(ExpectNoDamagedCopy(scenario));
  scenario.RunFor(5s);
  for (const auto& [node, path] : damaged_files) EXPECT_FALSE(node->disk().Exists(path));
  scenario.HealAndCheckData();
}

void ExpectOneLostKey(DamageScenario& scenario, int lost_index) {
  scenario.RunFor(30s);
  ASSERT_EQ(scenario.GetProbeCount("repair.file_released"), 1);
  scenario.ExpectData(lost_index);
  EXPECT_THAT(scenario.CallPrimary({"GET", DamageScenario::MakeKeyName(lost_index)}),
              HasSubstr("data loss"));
}

TEST(SoleVoterScenario, RepairDoesNotWaitForASupersededVoter) {
  DamageScenario scenario("superseded voters", MakeOptions());
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  RestartNodes(scenario, voters);
  scenario.WaitUntilSettled();
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  DamageScenario::DamageValue(primary, 7);
  for (SimulatedNode* node : voters) {
    if (node == &primary) continue;
    node->Crash();
    node->disk().Wipe();
    node->Start();
  }
  scenario.RunFor(1s);
  scenario.RecoverShard(kShard);
  ExpectOneLostKey(scenario, 7);
}

TEST(SoleVoterScenario, RetainedCopyRestoresOnlyTheSameVersionOfALostValue) {
  ClusterOptions options = MakeOptions();
  options.node_count = 3;
  options.node.lease_cap_bytes = kMiB;
  DamageScenario scenario("retained copy", options);
  SimulatedNode& lagging = scenario.FindReplicaNode();
  lagging.Crash();
  scenario.RunFor(3s);
  const std::string new_value = DamageScenario::MakeValue(1000);
  scenario.CallPrimary({"SET", DamageScenario::MakeKeyName(8), new_value});
  for (int index = 0; index < 300; ++index) {
    scenario.CallPrimary({"SET", "filler", std::string(20'000, 'x')});
    scenario.RunFor(20ms);
  }
  std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  scenario.RunFor(3s);
  RestartNodes(scenario, voters);
  SimulatedNode& primary = scenario.GetPrimaryNode(kShard);
  for (const int index : {7, 1000}) DamageScenario::DamageValue(primary, index);
  std::erase(voters, &primary);
  voters.at(0)->Crash();
  voters.at(0)->disk().Wipe();
  voters.at(0)->Start();
  lagging.Start();
  scenario.RunFor(60s);
  ASSERT_GT(scenario.GetProbeCount("repair.record_lost"), 1);
  ASSERT_EQ(CountDirectories(lagging, ".retained"), 1);
  scenario.ExpectData(/*lost_index=*/8);
  EXPECT_THAT(scenario.CallPrimary({"GET", DamageScenario::MakeKeyName(8)}),
              HasSubstr("data loss"));
}

TEST(SoleVoterScenario, RecoverShardFinishesDespiteADamagedValue) {
  DamageScenario scenario("damaged survivor", MakeOptions());
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  SimulatedNode& survivor = scenario.FindReplicaNode();
  DamageScenario::DamageValue(survivor, 7);
  for (SimulatedNode* node : voters) {
    node->Crash();
    if (node != &survivor) node->disk().Wipe();
    node->Start();
  }
  scenario.RunFor(5s);
  scenario.AcceptDataLoss();
  ExpectOneLostKey(scenario, 7);
}

}  // namespace
}  // namespace pinkv
