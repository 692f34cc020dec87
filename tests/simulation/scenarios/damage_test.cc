// Latent damage in the data files of running copies: repair from other copies, and data loss.
#include <gmock/gmock.h>

#include <ranges>

#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/workload/simulated_operator.h"
#include "storage/log/repair_source.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr size_t kItemCount = 20'000;
constexpr size_t kItemsPerCommand = 500;
constexpr size_t kItemBytes = 24;

enum class DataKind { kStrings, kSortedSet, kHash, kPagedString };
enum class Damage { kFlippedBit, kOverwritten, kUnreadable };

constexpr auto kDataKinds = std::to_array(
    {DataKind::kStrings, DataKind::kSortedSet, DataKind::kHash, DataKind::kPagedString});

std::string MakeItem(size_t index) { return fmt::format("<item {:017}>", index); }
std::string Quote(std::string_view text) { return fmt::format("{:?}", text); }

// A shard with kItemCount items on disk and in no cache. Only a test starts the scrubber.
class DamageScenario : public Scenario {
 public:
  DamageScenario(std::string_view name, DataKind kind, ClusterOptions options = {})
      : Scenario(fmt::format("{}, data kind {}", name, std::to_underlying(kind)),
                 Configure(std::move(options))),
        kind_(kind) {
    for (size_t index = 0; index < kItemCount; index += kItemsPerCommand) WriteItems(index);
    digest_ = Verify().copies.front().digest;
    Restart();
  }

  void Restart() {
    RunFor(3s);
    for (SimulatedNode& node : nodes()) node.Crash();
    for (SimulatedNode& node : nodes()) node.Start();
    RunFor(1s);
    WaitUntilSettled();
  }

  // The primary is the first.
  std::vector<SimulatedNode*> ListCopyNodes() {
    std::vector<SimulatedNode*> copy_nodes = {&GetPrimaryNode(GetOwner())};
    for (const Member& member : GetShard(GetOwner()).members) {
      if (member.node != copy_nodes.front()->name()) copy_nodes.push_back(&GetNode(member.node));
    }
    return copy_nodes;
  }

  // The path and offset of each occurrence of `text` in the shard's checkpoint on `node`.
  std::vector<std::pair<std::string, size_t>> FindText(SimulatedNode& node, std::string_view text) {
    std::vector<std::pair<std::string, size_t>> found;
    for (const FileSetEntry& entry : GetFiles(node)) {
      const std::string& path = entry.file->data_file()->path();
      const std::string content = node.disk().ReadFile(path).value();
      for (size_t offset = 0; (offset = content.find(text, offset + 1)) != std::string::npos;) {
        found.emplace_back(path, offset);
      }
    }
    PINKV_CHECK(!found.empty(), "{} has no file with {}", node.name(), text);
    return found;
  }

  const FileSet& GetFiles(SimulatedNode& node) {
    return node.FindCopy(GetOwner())->store.leases().current_checkpoint().files;
  }

  // It bypasses SimulatedNode::FlipBit, so the checks do not allow the copy to be discarded.
  void DamageBytes(SimulatedNode& node, const std::string& path, size_t offset, Damage damage) {
    damaged_files_.emplace_back(&node, path);
    if (damage == Damage::kUnreadable) return node.disk().FailReads(path, offset, offset + 1);
    for (size_t index = 0; index < (damage == Damage::kFlippedBit ? 1 : 4); ++index) {
      node.disk().FlipBit(path, offset + index);
    }
  }

  void DamageItem(SimulatedNode& node, size_t index, Damage damage = Damage::kOverwritten) {
    for (const auto& [path, offset] : FindText(node, MakeItem(index))) {
      DamageBytes(node, path, offset, damage);
    }
  }

  std::string MakeItemKey(size_t index) {
    return MakeKey(kind_ == DataKind::kStrings ? fmt::format("item{}", index) : "large");
  }

  std::vector<std::string> MakeReadCommand(size_t index) {
    const std::string key = MakeItemKey(index);
    const std::string position = std::to_string(index);
    switch (kind_) {
      case DataKind::kStrings:
        return {"GET", key};
      case DataKind::kSortedSet:
        return {"ZRANGE", key, position, position};
      case DataKind::kHash:
        return {"HGET", key, position};
      case DataKind::kPagedString:
        return {"GETRANGE", key, std::to_string(index * kItemBytes),
                std::to_string((index + 1) * kItemBytes - 1)};
    }
    std::unreachable();
  }

  std::string MakeExpectedReply(size_t index) const {
    const std::string item = Quote(MakeItem(index));
    return kind_ == DataKind::kSortedSet ? "[" + item + "]" : item;
  }

  void ExpectItem(size_t index) {
    EXPECT_EQ(CallPrimary(MakeReadCommand(index)), MakeExpectedReply(index));
  }

  ShardVerification Verify() {
    const std::string reply = RunAdminCommand({"verify", std::to_string(GetOwner().value)});
    ShardVerification verification = CheckVerification(reply);
    EXPECT_TRUE(verification.IsConsistent()) << reply;
    return verification;
  }

  void WaitUntilDamagedFilesAreGone() {
    WaitUntil("the damaged files are gone", [&] {
      return std::ranges::none_of(
          damaged_files_, [](const auto& file) { return file.first->disk().Exists(file.second); });
    });
  }

  // The digest covers every key, value, expiry and member on each copy.
  void ExpectOriginalContent() {
    WaitUntilDamagedFilesAreGone();
    const ShardVerification verification = Verify();
    EXPECT_EQ(verification.copies.size(), 3);
    EXPECT_EQ(verification.copies.front().digest, digest_);
  }

  bool HasCondition(std::string_view name) {
    const Json status = Json::parse(RunAdminCommand({"status"}));
    return std::ranges::any_of(status.at("conditions"),
                               [&](const Json& condition) { return condition.at("name") == name; });
  }

  void WaitForCondition(std::string_view name, bool is_raised) {
    for (int attempt = 0; attempt < 30 && HasCondition(name) != is_raised; ++attempt) RunFor(1s);
    EXPECT_EQ(HasCondition(name), is_raised) << name;
  }

  void WriteItems(size_t first_index) {
    const std::string key = MakeItemKey(0);
    std::vector<std::string> command = std::to_array<std::vector<std::string>>(
        {{"MSET"}, {"ZADD", key}, {"HSET", key}, {"APPEND", key, ""}})[std::to_underlying(kind_)];
    for (size_t index = first_index; index < first_index + kItemsPerCommand; ++index) {
      if (kind_ == DataKind::kPagedString) {
        command.back() += MakeItem(index);
      } else {
        command.push_back(kind_ == DataKind::kStrings ? MakeItemKey(index) : std::to_string(index));
        command.push_back(MakeItem(index));
      }
    }
    EXPECT_THAT(CallPrimary(command), testing::Not(HasSubstr("error")));
  }

 private:
  static ClusterOptions Configure(ClusterOptions options) {
    options.node.segment_size_bytes = 256 * kKiB;
    return options;
  }

  DataKind kind_;
  std::string digest_;
  std::vector<std::pair<SimulatedNode*, std::string>> damaged_files_;
};

TEST(DamageScenario, TwoDamagedCopiesRestoreALostThird) {
  for (const DataKind kind : kDataKinds) {
    for (const Damage damage : {Damage::kFlippedBit, Damage::kOverwritten, Damage::kUnreadable}) {
      DamageScenario scenario(fmt::format("two copies with damage {}", std::to_underlying(damage)),
                              kind);
      const std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
      scenario.DamageItem(*nodes[0], 4'000, damage);
      scenario.DamageItem(*nodes[1], 14'000, damage);
      scenario.InjectFault(FaultKind::kCrash, *nodes[2], 1h);
      scenario.RunAdminCommand({"drain-node", nodes[2]->name()});
      scenario.WaitUntil("a new copy has replaced the lost one", [&] {
        return !scenario.GetShard(scenario.GetOwner()).HasVoterOn(nodes[2]->name()) &&
               scenario.IsHealthy();
      });
      EXPECT_GT(scenario.GetProbeCount("repair.damage_reported"), 0);
      scenario.Verify();
      scenario.ExpectOriginalContent();
      scenario.ExpectItem(4'000);
      scenario.ExpectItem(14'000);
      scenario.HealAndCheckConvergence();
    }
  }
}

TEST(DamageScenario, OverlappingDamageInRunsOfDifferentAgeLosesNothing) {
  // Either copy may be the first to repair its run.
  for (const size_t old_run_index : {0, 1}) {
    DamageScenario scenario(fmt::format("overlap {}", old_run_index), DataKind::kHash);
    const std::string key = scenario.MakeItemKey(0);
    scenario.CallPrimary({"HSET", key, "new", MakeItem(kItemCount), "9000", "replaced"});
    scenario.CallPrimary({"HDEL", key, "9001"});
    const std::string digest = scenario.Verify().copies.front().digest;
    scenario.Restart();
    const std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
    scenario.InjectFault(FaultKind::kCrash, *nodes[2], 1h);
    scenario.RunFor(10s);
    scenario.DamageItem(*nodes[old_run_index], 9'000);
    scenario.DamageItem(*nodes[1 - old_run_index], kItemCount);
    EXPECT_EQ(scenario.CallPrimary({"HGET", key, "9000"}), Quote("replaced"));
    EXPECT_EQ(scenario.CallPrimary({"HGET", key, "9001"}), "null");
    scenario.RunAdminCommand({"drain-node", nodes[2]->name()});
    scenario.WaitUntil("a new copy has replaced the lost one", [&] {
      return !scenario.GetShard(scenario.GetOwner()).HasVoterOn(nodes[2]->name()) &&
             scenario.IsHealthy();
    });
    scenario.Verify();
    EXPECT_EQ(scenario.Verify().copies.front().digest, digest);
    EXPECT_EQ(scenario.GetProbeCount("repair.range_lost"), 0);
  }
}

// The filter of the newer run has false positives among the old members of the damaged blocks.
TEST(DamageScenario, OverlappingDamageIsRebuiltFromTheOtherCopy) {
  for (const size_t old_run_index : {0, 1}) {
    for (const bool is_sector_lost : {false, true}) {
      DamageScenario scenario(fmt::format("rebuild {} {}", old_run_index, is_sector_lost),
                              DataKind::kHash);
      std::vector<std::string> command = {"HSET", scenario.MakeItemKey(0), "9000", "replaced"};
      for (size_t index = kItemCount; index < kItemCount + 100; ++index) {
        command.insert(command.end(), {std::to_string(index), MakeItem(index)});
      }
      scenario.CallPrimary(command);
      scenario.CallPrimary({"HDEL", scenario.MakeItemKey(0), "8000"});
      const std::string digest = scenario.Verify().copies.front().digest;
      scenario.Restart();
      const std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
      scenario.InjectFault(FaultKind::kCrash, *nodes[2], 1h);
      scenario.RunFor(10s);
      SimulatedNode& node = *nodes[old_run_index];
      std::set<std::pair<std::string, size_t>> positions;
      for (size_t index = 0; index < kItemCount; index += 1000) {
        const auto [path, offset] = scenario.FindText(node, MakeItem(index)).front();
        positions.emplace(path, is_sector_lost ? AlignDown(offset, kBlockSize) : offset);
      }
      for (const auto& [path, offset] : positions) {
        for (size_t index = 0; index < (is_sector_lost ? kBlockSize : 4); ++index) {
          node.disk().FlipBit(path, offset + index);
        }
      }
      scenario.DamageItem(*nodes[1 - old_run_index], kItemCount + 10);
      scenario.RunAdminCommand({"drain-node", nodes[2]->name()});
      scenario.WaitUntil("a new copy has replaced the lost one", [&] {
        return !scenario.GetShard(scenario.GetOwner()).HasVoterOn(nodes[2]->name()) &&
               scenario.IsHealthy();
      });
      scenario.Verify();
      EXPECT_EQ(scenario.Verify().copies.front().digest, digest);
      EXPECT_EQ(scenario.GetProbeCount("repair.range_lost"), 0);
    }
  }
}

// Each copy has two damaged ranges in each of some blocks, between those of the other copies.
TEST(DamageScenario, BlockThatIsDamagedOnEveryCopyIsRebuiltFromItsIntactEntries) {
  for (const DataKind kind : {DataKind::kHash, DataKind::kSortedSet, DataKind::kPagedString}) {
    DamageScenario scenario("same block", kind);
    const std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
    for (size_t index = 500; index < kItemCount; index += 12000) {
      for (size_t node_index = 0; node_index < nodes.size(); ++node_index) {
        SimulatedNode& node = *nodes[node_index];
        for (const auto& [path, offset] : scenario.FindText(node, MakeItem(index))) {
          for (const size_t step : {node_index, node_index + nodes.size()}) {
            scenario.DamageBytes(node, path, offset + 30 + 131 * step, Damage::kOverwritten);
          }
        }
      }
    }
    scenario.RunAdminCommand({"verify", std::to_string(scenario.GetOwner().value)});
    scenario.ExpectOriginalContent();
    EXPECT_EQ(scenario.GetProbeCount("repair.range_lost"), 0);
  }
}

// The weight of the entry with the damaged key follows from the older block.
TEST(DamageScenario, NewerBlockIsRebuiltOnceTheOlderOneIs) {
  DamageScenario scenario("dependent blocks", DataKind::kHash);
  std::vector<std::string> command = {"HSET", scenario.MakeItemKey(0)};
  for (size_t index = 0; index < 50; ++index) {
    command.insert(command.end(), {std::to_string(9'000 + index), MakeItem(kItemCount + index)});
  }
  scenario.CallPrimary(command);
  const std::string digest = scenario.Verify().copies.front().digest;
  scenario.Restart();
  for (size_t index = 0; SimulatedNode* node : scenario.ListCopyNodes()) {
    const auto [path, offset] = scenario.FindText(*node, MakeItem(kItemCount + index)).front();
    scenario.DamageBytes(*node, path, offset - 4, Damage::kOverwritten);
    scenario.DamageItem(*node, 9'000 + index++);
  }
  scenario.RunAdminCommand({"verify", std::to_string(scenario.GetOwner().value)});
  scenario.WaitUntilDamagedFilesAreGone();
  EXPECT_EQ(scenario.Verify().copies.front().digest, digest);
  EXPECT_EQ(scenario.GetProbeCount("repair.range_lost"), 0);
}

TEST(DamageScenario, RetainedCopyRestoresOnlyCurrentMembersOfTheSoleVoter) {
  for (const auto& [kind, is_outdated] : {std::pair(DataKind::kHash, false),
                                          {DataKind::kHash, true},
                                          {DataKind::kSortedSet, false},
                                          {DataKind::kPagedString, false}}) {
    ClusterOptions options{.node_count = 3};
    options.node.checkpoint_interval = 1s;
    options.node.lease_cap_bytes = 4 * kMiB;
    DamageScenario scenario(fmt::format("retained members {}", is_outdated), kind, options);
    SimulatedNode& lagging = *scenario.ListCopyNodes().back();
    lagging.Crash();
    scenario.RunFor(3s);
    // The damaged block also has members that the retained copy lacks.
    if (kind == DataKind::kHash) {
      for (size_t first = kItemCount; first < 3 * kItemCount; first += kItemsPerCommand) {
        scenario.WriteItems(first);
      }
    }
    const size_t damaged_index = is_outdated ? 3 * kItemCount : 9'000;
    if (is_outdated) {
      scenario.CallPrimary({"HSET", scenario.MakeItemKey(0), "9000", MakeItem(damaged_index)});
    }
    for (int index = 0; index < 600; ++index) {
      scenario.CallPrimary({"SET", scenario.MakeKey("filler"), std::string(20'000, 'x')});
      scenario.RunFor(20ms);
    }
    scenario.RunFor(3s);
    for (SimulatedNode& node : scenario.nodes()) {
      if (&node == &lagging) continue;
      node.Crash();
      node.Start();
    }
    scenario.RunFor(5s);
    SimulatedNode& primary = *scenario.ListCopyNodes().front();
    scenario.DamageItem(primary, damaged_index);
    for (SimulatedNode& node : scenario.nodes()) {
      if (&node == &lagging || &node == &primary) continue;
      node.Crash();
      node.disk().Wipe();
      node.Start();
    }
    scenario.RunFor(5s);
    lagging.Start();
    scenario.RunFor(60s);
    EXPECT_EQ(scenario.GetProbeCount("repair.range_lost") > 0, is_outdated);
    EXPECT_THAT(scenario.CallPrimary(scenario.MakeReadCommand(9'000)),
                HasSubstr(is_outdated ? "ERR data loss" : scenario.MakeExpectedReply(9'000)));
  }
}

TEST(DamageScenario, RetainedCopySuppliesTheIntactEntriesOfItsDamagedBlock) {
  ClusterOptions options{.node_count = 3};
  options.node.checkpoint_interval = 1s;
  options.node.lease_cap_bytes = 4 * kMiB;
  DamageScenario scenario("damaged retained block", DataKind::kHash, options);
  const std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
  const auto [path, offset] = scenario.FindText(*nodes[2], MakeItem(9'000)).front();
  nodes[2]->Crash();
  // The values of the two adjacent entries.
  const std::string content = nodes[2]->disk().ReadFile(path).value();
  for (const size_t adjacent :
       {content.rfind("<item", offset - 1), content.find("<item", offset + 1)}) {
    scenario.DamageBytes(*nodes[2], path, adjacent, Damage::kOverwritten);
  }
  scenario.RunFor(3s);
  for (int index = 0; index < 600; ++index) {
    scenario.CallPrimary({"SET", scenario.MakeKey("filler"), std::string(20'000, 'x')});
    scenario.RunFor(20ms);
  }
  scenario.RunFor(3s);
  scenario.DamageItem(*nodes[0], 9'000);
  nodes[1]->Crash();
  nodes[1]->disk().Wipe();
  nodes[1]->Start();
  scenario.RunFor(5s);
  nodes[2]->Start();
  scenario.RunFor(60s);
  EXPECT_EQ(scenario.GetProbeCount("repair.range_lost"), 0);
  scenario.ExpectItem(9'000);
}

TEST(DamageScenario, UnreadableOrderingByScoreIsDerivedFromTheMembers) {
  DamageScenario scenario("derived scores", DataKind::kSortedSet);
  const std::string key = scenario.MakeItemKey(0);
  for (SimulatedNode* node : scenario.ListCopyNodes()) {
    // The ordering by score follows the one by member.
    const auto [path, offset] = scenario.FindText(*node, MakeItem(9'000)).back();
    scenario.DamageBytes(*node, path, offset, Damage::kOverwritten);
  }
  EXPECT_EQ(scenario.CallPrimary({"ZREM", key, MakeItem(8'999)}), "1");
  ASSERT_EQ(scenario.CallPrimary({"ZRANK", key, MakeItem(9'000)}), "8999");
  EXPECT_EQ(scenario.CallPrimary({"ZADD", key, "8999", MakeItem(8'999)}), "1");
  for (size_t rank = 8'700; rank < 9'400; ++rank) scenario.ExpectItem(rank);
  scenario.Verify();
  scenario.ExpectOriginalContent();
  EXPECT_EQ(scenario.GetProbeCount("repair.range_lost"), 0);
}

TEST(DamageScenario, ConditionEndsAlthoughAnImportKeepsTheRepairedFile) {
  DamageScenario scenario("damaged import", DataKind::kStrings);
  scenario.RequestMigration();
  scenario.WaitUntil("the slot has moved",
                     [&] { return scenario.GetOwner() == scenario.target_shard(); });
  scenario.RunFor(3s);
  SimulatedNode& node = *scenario.ListCopyNodes().front();
  const auto [path, offset] = scenario.FindText(node, MakeItem(3'000)).front();
  scenario.DamageBytes(node, path, offset, Damage::kOverwritten);
  scenario.ExpectItem(3'000);
  EXPECT_TRUE(scenario.HasCondition("damaged_file"));
  scenario.WaitForCondition("damaged_file", false);
  EXPECT_TRUE(node.disk().Exists(path));
  scenario.ExpectItem(3'000);
}

TEST(DamageScenario, ReadsReturnTheOriginalDataAndStartTheRepair) {
  for (const DataKind kind : kDataKinds) {
    DamageScenario scenario("read of damaged data", kind);
    for (size_t index = 3'000; SimulatedNode* node : scenario.ListCopyNodes()) {
      scenario.DamageItem(*node, index);
      EXPECT_EQ(scenario.CallCopy(*node, scenario.GetOwner(), scenario.MakeReadCommand(index)),
                scenario.MakeExpectedReply(index));
      index += 5'000;
    }
    scenario.Verify();
    scenario.ExpectOriginalContent();
    scenario.WaitForCondition("damaged_file", false);
  }
}

TEST(DamageScenario, VerifyRepairsEveryCopyAndPasses) {
  for (const DataKind kind : kDataKinds) {
    DamageScenario scenario("verify", kind);
    for (size_t index = 3'000; SimulatedNode* node : scenario.ListCopyNodes()) {
      scenario.DamageItem(*node, std::exchange(index, index + 5'000));
    }
    EXPECT_THAT(scenario.Verify().copies,
                testing::Each(testing::Field(&CopyDigest::was_repaired, true)));
    scenario.ExpectOriginalContent();
  }
}

TEST(DamageScenario, VerifyRepairsWhatWouldKeepACopyFromOpening) {
  for (const DataKind kind : {DataKind::kStrings, DataKind::kSortedSet}) {
    for (const bool is_in_index : {true, false}) {
      DamageScenario scenario(is_in_index ? "damaged indexes" : "damaged directories", kind);
      for (SimulatedNode* node : scenario.ListCopyNodes()) {
        for (const FileSetEntry& entry : scenario.GetFiles(*node)) {
          const DataFile& file = *entry.file->data_file();
          const uint64_t end = is_in_index ? entry.file->sections().data_end() : file.file().size();
          scenario.DamageBytes(*node, file.path(), end - 4, Damage::kOverwritten);
        }
      }
      scenario.Verify();
      scenario.Restart();
      scenario.ExpectOriginalContent();
    }
  }
}

TEST(DamageScenario, ClientsSeeNoWrongAnswerWhileOneCopyKeepsLosingItsFiles) {
  for (int variant = 0; variant < 8; ++variant) {
    ClusterOptions options;
    options.node.memory_bytes = 4 * kMiB;
    options.node.checkpoint_interval = 200ms;
    options.node.scrub_interval = 500ms;
    Scenario scenario(fmt::format("unreadable files under load, variant {}", variant), options);
    const ShardId shard = scenario.source_shard();
    scenario.CreateSortedSet(scenario.MakeKey("large"), 20'000);
    scenario.StartLoad();
    SimulatedNode& node =
        variant % 2 == 0 ? scenario.GetPrimaryNode(shard) : scenario.FindReplicaNode();
    const auto fail_reads = [](SimulatedNode& host, ShardId id) {
      for (const auto& entry : host.FindCopy(id)->store.leases().current_checkpoint().files) {
        host.disk().FailReads(entry.file->data_file()->path());
      }
    };
    for (int round = 0; round < 8; ++round) {
      fail_reads(node, shard);
      if (round == variant) scenario.RequestMigration();
      scenario.RunFor(700ms);
    }
    // An early migration can drop the damaged sections before any of them is rebuilt.
    if (variant == 0 && scenario.GetProbeCount("repair.index_rebuilt") == 0) {
      fail_reads(scenario.GetPrimaryNode(scenario.GetOwner()), scenario.GetOwner());
      scenario.RunFor(700ms);
    }
    scenario.HealAndCheckConvergence();
    EXPECT_GT(scenario.GetProbeCount("repair.index_rebuilt"), 0);
    EXPECT_EQ(scenario.CallPrimary({"ZRANK", scenario.MakeKey("large"), "12345"}), "12345");
  }
}

TEST(DamageScenario, FlippedBitInARangeBlockNeedsNoOtherCopy) {
  DamageScenario scenario("one flipped bit on each copy", DataKind::kSortedSet);
  for (SimulatedNode* node : scenario.ListCopyNodes()) {
    scenario.DamageItem(*node, 9'000, Damage::kFlippedBit);
  }
  scenario.ExpectItem(9'000);
  scenario.Verify();
  scenario.ExpectOriginalContent();
}

TEST(DamageScenario, ScrubberRestoresACopyOfWhichNoFileCanBeRead) {
  for (const DataKind kind : kDataKinds) {
    ClusterOptions options;
    options.node.scrub_interval = 2s;
    DamageScenario scenario("unreadable files", kind, options);
    SimulatedNode& node = *scenario.ListCopyNodes().front();
    for (const FileSetEntry& entry : scenario.GetFiles(node)) {
      scenario.DamageBytes(node, entry.file->data_file()->path(), 0, Damage::kUnreadable);
      node.disk().FailReads(entry.file->data_file()->path());
    }
    scenario.ExpectOriginalContent();
    scenario.Restart();
    scenario.ExpectOriginalContent();
  }
}

TEST(DamageScenario, MigrationFinishesAlthoughEveryExporterIsDamaged) {
  for (const DataKind kind : {DataKind::kStrings, DataKind::kSortedSet}) {
    DamageScenario scenario("migration", kind);
    for (size_t index = 3'000; SimulatedNode* node : scenario.ListCopyNodes()) {
      scenario.DamageItem(*node, std::exchange(index, index + 5'000));
    }
    scenario.RequestMigration();
    scenario.WaitUntilSettled();
    ASSERT_EQ(scenario.GetOwner(), scenario.target_shard());
    scenario.ExpectOriginalContent();
  }
}

TEST(DamageScenario, CompactionAndMergesRepairTheirInputs) {
  for (const DataKind kind : {DataKind::kStrings, DataKind::kHash}) {
    DamageScenario scenario("background rewrite", kind);
    SimulatedNode& node = *scenario.ListCopyNodes().back();
    scenario.DamageItem(node, 10'001);
    // Each round reads nothing on the replica, and leaves garbage or one more run.
    for (size_t round = 0; scenario.GetProbeCount("repair.file_released") == 0; ++round) {
      ASSERT_LT(round, 40);
      std::vector<std::string> command = {"DEL"};
      if (kind == DataKind::kHash) command = {"HDEL", scenario.MakeItemKey(0)};
      for (size_t index = round; index < kItemCount; index += 40) {
        if (index == 10'001) continue;
        command.push_back(kind == DataKind::kHash ? std::to_string(index)
                                                  : scenario.MakeItemKey(index));
      }
      scenario.CallPrimary(command);
      scenario.RunFor(1500ms);
    }
    EXPECT_EQ(scenario.CallCopy(node, scenario.GetOwner(), scenario.MakeReadCommand(10'001)),
              scenario.MakeExpectedReply(10'001));
    EXPECT_THAT(scenario.Verify().copies,
                testing::Each(testing::Field(&CopyDigest::was_repaired, false)));
  }
}

TEST(DamageScenario, RebuiltIndexKeepsDeletionsAndExpiries) {
  DamageScenario scenario("damaged index", DataKind::kStrings);
  const std::string deleted_key = scenario.MakeItemKey(1);
  const std::string expiring_key = scenario.MakeItemKey(2);
  scenario.CallPrimary({"MSET", scenario.MakeKey("new"), "the newest value"});
  scenario.CallPrimary({"DEL", deleted_key});
  scenario.CallPrimary({"EXPIRE", expiring_key, "100000"});
  const std::string digest = scenario.Verify().copies.front().digest;
  SimulatedNode& node = *scenario.ListCopyNodes().front();
  const auto [path, offset] = scenario.FindText(node, "the newest value").front();
  // The section's index follows its only record.
  scenario.DamageBytes(node, path, offset + 24, Damage::kOverwritten);
  EXPECT_EQ(scenario.Verify().copies.front().digest, digest);
  EXPECT_EQ(scenario.GetProbeCount("repair.index_rebuilt"), 1);
  scenario.Restart();
  EXPECT_EQ(scenario.CallCopy(node, scenario.GetOwner(), {"GET", deleted_key}), "null");
  EXPECT_NE(scenario.CallCopy(node, scenario.GetOwner(), {"TTL", expiring_key}), "-1");
}

Task<> MoveMembers(Runtime& runtime, Endpoint primary, std::string key) {
  while (true) {
    std::vector<std::string> command = {"ZADD", key};
    for (int count = 0; count < 20; ++count) {
      command.push_back(std::to_string(runtime.GetRandom() % kItemCount));
      command.push_back(MakeItem(runtime.GetRandom() % kItemCount));
    }
    std::ignore = co_await SendCommand(runtime, primary, {command.begin(), command.end()});
  }
}

TEST(DamageScenario, RangeRepairIsExactWhileTheMembersChange) {
  for (const size_t copy_index : {0, 1}) {
    ClusterOptions options;
    options.node.scrub_interval = 1s;
    options.node.memory_bytes = 4 * kMiB;
    options.network.max_latency = 3ms;
    DamageScenario scenario(fmt::format("writes, copy {}", copy_index), DataKind::kSortedSet,
                            options);
    const ShardRecord shard = scenario.GetShard(scenario.GetOwner());
    TaskScope writers(scenario.client_machine());
    for (int count = 0; count < 4; ++count) {
      writers.Spawn(MoveMembers(scenario.client_machine(),
                                shard.FindMember(shard.primary)->GetClientEndpoint(),
                                scenario.MakeItemKey(0)));
    }
    scenario.RunFor(1500ms);
    SimulatedNode& node = *scenario.ListCopyNodes()[copy_index];
    // A merge may already have replaced the checkpoint's runs, which then need no repair.
    for (int attempt = 0; attempt < 5 && scenario.GetProbeCount("repair.range_restored") == 0;
         ++attempt) {
      for (const FileSetEntry& entry : scenario.GetFiles(node)) {
        if (entry.file->data_file()->kind() != FileKind::kRangeRun) continue;
        scenario.DamageBytes(node, entry.file->data_file()->path(), 0, Damage::kUnreadable);
        node.disk().FailReads(entry.file->data_file()->path());
      }
      scenario.WaitUntilDamagedFilesAreGone();
    }
    writers.CancelAll();
    EXPECT_GT(scenario.GetProbeCount("repair.range_restored"), 0);
    EXPECT_EQ(scenario.GetProbeCount("repair.deferred"), 0);
    scenario.Verify();
  }
}

TEST(DamageScenario, LaggingCopyDoesNotTakeANewerRecord) {
  DamageScenario scenario("newer record on the other copies", DataKind::kStrings);
  SimulatedNode& node = *scenario.ListCopyNodes().back();
  const std::string key = scenario.MakeItemKey(9'000);
  StorageContext& context = node.FindCopy(scenario.GetOwner())->store.context();
  // The request names the old record, and reaches the other copies after the overwrite.
  SimulatedNetwork& network = scenario.simulation().network();
  for (const SimulatedNode& peer : scenario.nodes()) {
    network.SetLinkDelay(node.name(), peer.name(), 100ms);
  }
  std::optional<Result<std::string>> fetched;
  const auto fetch = [&]() -> Task<> {
    fetched =
        co_await context.repair->FetchRecord(scenario.slot(), context.hasher.ComputeDigest(key));
  };
  TaskScope scope(node.machine());
  scope.Spawn(fetch());
  scenario.RunFor(1ms);
  scenario.CallPrimary({"SET", key, "new"});
  scenario.WaitUntil("the fetch has ended", [&] { return fetched.has_value(); });
  ASSERT_FALSE(*fetched);
  EXPECT_EQ(fetched->error().code, ErrorCode::kNotFound) << fetched->error().message;
}

TEST(DamageScenario, FlushTakesDamagedBatchesFromAnotherCopy) {
  ClusterOptions options{.shard_count = 1};
  options.node = {.memory_bytes = 4 * kMiB, .segment_size_bytes = 16 * kMiB};
  Scenario scenario("damaged log", options);
  scenario.CallPrimary({"SET", "first", "the first value"});
  for (int index = 0; index < 100; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), std::string(20'000, 'x')});
  }
  SimulatedNode& node = scenario.FindReplicaNode();
  for (const auto& [path, size] : node.disk().ListFiles()) {
    const size_t offset = node.disk().ReadFile(path)->find("the first value");
    if (offset != std::string::npos) node.disk().FlipBit(path, offset);
  }
  EXPECT_EQ(scenario.CallCopy(node, {}, {"GET", "first"}), Quote("the first value"));
  EXPECT_TRUE(CheckVerification(scenario.RunAdminCommand({"verify", "0"})).IsConsistent());
  EXPECT_GT(scenario.GetProbeCount("repair.batches_fetched"), 0);
}

TEST(DataLossScenario, FailsOnlyTheRequestsThatNeedTheData) {
  for (const DataKind kind : kDataKinds) {
    DamageScenario scenario("loss", kind);
    const std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
    for (SimulatedNode* node : nodes) scenario.DamageItem(*node, 9'000);
    const std::string key = scenario.MakeItemKey(9'000);
    const auto expect_loss = [&] {
      EXPECT_THAT(scenario.CallPrimary(scenario.MakeReadCommand(9'000)),
                  HasSubstr("ERR data loss"));
      EXPECT_EQ(scenario.CallPrimary({"EXISTS", key}), "1");
      EXPECT_EQ(scenario.CallCopy(*scenario.ListCopyNodes()[0], scenario.GetOwner(), {"KEYS", key}),
                "[" + Quote(key) + "]");
      for (const size_t index : {100, 19'000}) scenario.ExpectItem(index);
    };
    expect_loss();
    scenario.WaitUntilDamagedFilesAreGone();
    scenario.WaitForCondition("data_loss", true);
    EXPECT_THAT(scenario.Verify().copies,
                testing::Each(testing::Field(&CopyDigest::lost_count, 1)));

    scenario.RunAdminCommand({"drain-node", nodes[0]->name()});
    scenario.RunFor(1s);
    scenario.WaitUntilSettled();
    scenario.RequestMigration();
    scenario.WaitUntilSettled();
    ASSERT_EQ(scenario.GetOwner(), scenario.target_shard());
    scenario.Restart();
    expect_loss();
    scenario.WaitForCondition("data_loss", true);

    scenario.CallPrimary({"SET", key, "new"});
    EXPECT_EQ(scenario.CallPrimary({"GET", key}), Quote("new"));
    scenario.WaitForCondition("data_loss", false);
    EXPECT_EQ(scenario.Verify().copies.front().lost_count, 0);
  }
}

// The only block of the newer run spans all members.
TEST(DataLossScenario, LostBlockOfASmallRunKeepsTheOtherMembers) {
  for (const DataKind kind : {DataKind::kHash, DataKind::kSortedSet}) {
    DamageScenario scenario("wide block", kind);
    const bool is_hash = kind == DataKind::kHash;
    const std::string key = scenario.MakeItemKey(0);
    const auto get_name = [&](size_t index) {
      return is_hash ? std::to_string(index) : MakeItem(index);
    };
    const auto write = [&](size_t index, const std::string& value) {
      return scenario.CallPrimary(
          is_hash ? std::vector<std::string>{"HSET", key, get_name(index), value}
                  : std::vector<std::string>{"ZADD", key, value, get_name(index)});
    };
    const auto read = [&](size_t index) {
      return scenario.CallPrimary({is_hash ? "HGET" : "ZSCORE", key, get_name(index)});
    };
    const auto remove = [&](size_t index) {
      return scenario.CallPrimary({is_hash ? "HDEL" : "ZREM", key, get_name(index)});
    };
    const auto destroy_newest_run = [&] {
      scenario.Verify();
      scenario.Restart();
      for (SimulatedNode* node : scenario.ListCopyNodes()) {
        const std::string path = scenario.GetFiles(*node).back().file->data_file()->path();
        for (size_t offset = 0; offset < (is_hash ? 56 : 160); offset += 4) {
          scenario.DamageBytes(*node, path, offset, Damage::kOverwritten);
        }
        node->FindCopy(scenario.GetOwner())->store.context().repair->RequestScrub();
      }
      scenario.WaitUntilDamagedFilesAreGone();
    };
    std::set<size_t> lost_indexes = {1, 2, 3, kItemCount};
    const auto expect_members = [&](size_t member_count) {
      EXPECT_EQ(scenario.CallPrimary({is_hash ? "HLEN" : "ZCARD", key}),
                std::to_string(member_count));
      EXPECT_THAT(scenario.CallPrimary({is_hash ? "HSCAN" : "ZSCAN", key, "0"}),
                  HasSubstr("ERR data loss"));
      for (const size_t index : lost_indexes) EXPECT_THAT(read(index), HasSubstr("ERR data loss"));
      for (size_t index = 100; index < kItemCount; index += 100) {
        ASSERT_EQ(read(index), Quote(is_hash ? MakeItem(index) : std::to_string(index)));
      }
    };
    // The first new run may be merged with a large one, or with the next. It has a member of the
    // next one, so that the destroyed bytes cover all entries in either case.
    write(1, "-3");
    scenario.Verify();
    scenario.RunFor(3s);
    for (const size_t index : {size_t{1}, size_t{2}, kItemCount}) write(index, "-1");
    remove(3);
    destroy_newest_run();
    expect_members(kItemCount);

    EXPECT_EQ(write(4, "-2"), "0");
    EXPECT_EQ(read(4), Quote("-2"));
    EXPECT_EQ(remove(5), "1");
    write(6, "-2");
    // The next rewrite of the slot keeps the members of the lost interval too.
    destroy_newest_run();
    lost_indexes.insert({4, 5, 6});
    scenario.Restart();
    expect_members(kItemCount - 1);
  }
}

TEST(DataLossScenario, LostSmallCollectionsKeepTheirCounts) {
  for (const bool is_index_damaged : {false, true}) {
    DamageScenario scenario(fmt::format("counts {}", is_index_damaged), DataKind::kHash);
    const std::string member = MakeItem(kItemCount);
    const std::string hash = scenario.MakeKey("hash");
    const std::string set = scenario.MakeKey("set");
    const std::string sorted_set = scenario.MakeKey("sorted");
    scenario.CallPrimary({"HSET", hash, member, "1"});
    scenario.CallPrimary({"SADD", set, member, "a"});
    scenario.CallPrimary({"ZADD", sorted_set, "1", member, "2", "a", "3", "b"});
    // It separates the chunk of the records from that of their index.
    if (!is_index_damaged) {
      scenario.CallPrimary({"SET", scenario.MakeKey("last"), std::string(kChunkBytes, 'x')});
    }
    scenario.Verify();
    scenario.Restart();
    for (SimulatedNode* node : scenario.ListCopyNodes()) {
      scenario.DamageItem(*node, kItemCount);
      if (!is_index_damaged) continue;
      const std::string path = scenario.FindText(*node, "sorted").front().first;
      for (const FileSetEntry& entry : scenario.GetFiles(*node)) {
        if (entry.file->data_file()->path() != path) continue;
        scenario.DamageBytes(*node, path, entry.file->sections().data_end() - 4,
                             Damage::kOverwritten);
      }
    }
    const auto expect_counts = [&] {
      EXPECT_EQ(scenario.CallPrimary({"HLEN", hash}), "1");
      EXPECT_EQ(scenario.CallPrimary({"SCARD", set}), "2");
      EXPECT_EQ(scenario.CallPrimary({"ZCARD", sorted_set}), "3");
      EXPECT_THAT(scenario.CallPrimary({"HLEN", set}), HasSubstr("WRONGTYPE"));
      EXPECT_THAT(scenario.CallPrimary({"SMEMBERS", set}), HasSubstr("ERR data loss"));
    };
    expect_counts();
    scenario.WaitUntilDamagedFilesAreGone();
    expect_counts();
    scenario.RequestMigration();
    scenario.WaitUntilSettled();
    ASSERT_EQ(scenario.GetOwner(), scenario.target_shard());
    scenario.Restart();
    for (SimulatedNode* node : scenario.ListCopyNodes()) {
      RepairSource& repair = *node->FindCopy(scenario.GetOwner())->store.context().repair;
      for (const FileSetEntry& entry : scenario.GetFiles(*node)) {
        repair.RequestRewrite(entry.file->data_file());
      }
    }
    scenario.RunFor(5s);
    expect_counts();
  }
}

// The marker's block is the last one before the index of its section.
TEST(DataLossScenario, CopiesOpenWithDamageInTheChunkOfARangeMarker) {
  struct Case {
    bool is_in_marker_block;
    size_t distance;  // Between the damaged bytes and the end of the marker's block, or offset 32.
    size_t byte_count;
    size_t copy_count;
  };
  for (const Case& damage : {Case{false, 0, 4, 3}, Case{true, 16, 1, 3}, Case{true, 16, 4, 1},
                             Case{true, 0, 16, 2}, Case{true, 16, 4, 3}, Case{true, 0, 40, 3}}) {
    DamageScenario scenario("marker chunk", DataKind::kHash);
    const std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
    for (SimulatedNode* node : nodes) scenario.DamageItem(*node, 9'000);
    const auto expect_loss = [&] {
      EXPECT_THAT(scenario.CallPrimary(scenario.MakeReadCommand(9'000)),
                  HasSubstr("ERR data loss"));
      for (const size_t index : {100, 19'000}) scenario.ExpectItem(index);
    };
    expect_loss();
    const std::string digest = scenario.Verify().copies.front().digest;
    scenario.WaitUntilDamagedFilesAreGone();
    scenario.RunFor(3s);

    for (SimulatedNode* node : nodes | std::views::take(damage.copy_count)) {
      const SectionFile& file = *scenario.GetFiles(*node).back().file;
      const Section section = *file.sections().begin();
      const size_t end = section.offset + (damage.is_in_marker_block ? section.tag : 32);
      for (size_t index = 1; index <= damage.byte_count; ++index) {
        scenario.DamageBytes(*node, file.data_file()->path(), end - damage.distance - index,
                             Damage::kFlippedBit);
      }
    }
    for (SimulatedNode& node : scenario.nodes()) node.Crash();
    for (SimulatedNode& node : scenario.nodes()) node.Start();
    scenario.RunFor(1s);
    scenario.WaitUntilSettled();
    expect_loss();
    scenario.WaitUntilDamagedFilesAreGone();
    scenario.Restart();
    expect_loss();
    EXPECT_THAT(scenario.Verify().copies,
                testing::Each(testing::AllOf(testing::Field(&CopyDigest::lost_count, 1),
                                             testing::Field(&CopyDigest::digest, digest))));
  }
}

TEST(DataLossScenario, RanksOutsideALostIntervalStayExact) {
  DamageScenario scenario("ranks", DataKind::kSortedSet);
  const std::string key = scenario.MakeItemKey(0);
  for (SimulatedNode* node : scenario.ListCopyNodes()) {
    // The ordering by score follows the one by member.
    for (const size_t index : {9'000, 9'001}) {
      const auto [path, offset] = scenario.FindText(*node, MakeItem(index)).back();
      scenario.DamageBytes(*node, path, offset, Damage::kOverwritten);
    }
    // A repair would derive the scores from an intact ordering by member.
    const auto [member_path, member_offset] = scenario.FindText(*node, MakeItem(100)).front();
    scenario.DamageBytes(*node, member_path, member_offset, Damage::kOverwritten);
  }
  EXPECT_THAT(scenario.CallPrimary({"ZRANK", key, MakeItem(9'000)}), HasSubstr("ERR data loss"));
  EXPECT_EQ(scenario.CallPrimary({"ZREM", key, MakeItem(9'000)}), "1");
  EXPECT_EQ(scenario.CallPrimary({"ZCARD", key}), "19999");
  for (size_t rank = 8'700; rank < 9'400; rank += 7) {
    const std::string position = std::to_string(rank);
    const std::string reply = scenario.CallPrimary({"ZRANGE", key, position, position});
    if (rank > 8'800 && rank < 9'200 && reply.contains("ERR data loss")) continue;
    EXPECT_EQ(reply, scenario.MakeExpectedReply(rank < 9'000 ? rank : rank + 1));
  }
  EXPECT_THAT(scenario.CallPrimary({"ZREVRANGE", key, "0", "-1"}), HasSubstr("ERR data loss"));
}

TEST(DataLossScenario, EndsWhenTheOnlyIntactCopyReturns) {
  for (const DataKind kind : kDataKinds) {
    DamageScenario scenario("return of the intact copy", kind);
    const std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
    scenario.InjectFault(FaultKind::kCrash, *nodes[2], 20s);
    scenario.RunFor(10s);
    scenario.DamageItem(*nodes[0], 9'000);
    scenario.DamageItem(*nodes[1], 9'000);
    EXPECT_THAT(scenario.CallPrimary(scenario.MakeReadCommand(9'000)), HasSubstr("ERR data loss"));
    scenario.WaitForCondition("data_loss", true);
    scenario.RunFor(10s);
    scenario.WaitForCondition("data_loss", false);
    scenario.ExpectItem(9'000);
    scenario.ExpectOriginalContent();
  }
}

TEST(DataLossScenario, ConversionThatReplacesARangeMarkerCountsAsARepair) {
  DamageScenario scenario("conversion of a range marker", DataKind::kHash);
  const std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
  nodes[2]->Crash();
  scenario.RunFor(10s);
  for (const int index : {0, 1}) scenario.DamageItem(*nodes[index], 9'000);
  EXPECT_THAT(scenario.CallPrimary(scenario.MakeReadCommand(9'000)), HasSubstr("ERR data loss"));
  scenario.WaitUntilDamagedFilesAreGone();
  RepairSource& repair = *nodes[0]->FindCopy(scenario.GetOwner())->store.context().repair;
  const FileSet& files = scenario.GetFiles(*nodes[0]);
  const FileRef intact_file = std::ranges::find_if(files, [](const FileSetEntry& entry) {
                                return entry.file->data_file()->kind() == FileKind::kRangeRun;
                              })->file->data_file();
  const FileRef marker_file = files.back().file->data_file();
  repair.RequestRewrite(marker_file);
  nodes[2]->Start();
  // The audit reports only the file of the marker, but the conversion of the other one is first.
  const auto defer_until_reported = [&] {
    repair.DeferRepair(*marker_file, {ErrorCode::kUnavailable, "the test defers the rewrite"});
    return repair.HasReportedDamage(*marker_file);
  };
  defer_until_reported();
  ASSERT_TRUE(scenario.simulation().RunUntil(defer_until_reported, 1min));
  ASSERT_FALSE(repair.IsDamaged(*intact_file));
  repair.RequestRewrite(intact_file);
  scenario.RunFor(1s);
  EXPECT_TRUE(repair.HasReportedDamage(*intact_file));
  scenario.ExpectItem(9'000);
}

TEST(DataLossScenario, MigrationWaitsForTheOnlyIntactCopy) {
  for (const DataKind kind : {DataKind::kStrings, DataKind::kHash}) {
    DamageScenario scenario("migration of a premature marker", kind);
    std::vector<SimulatedNode*> nodes = scenario.ListCopyNodes();
    // The first node receives the administrative commands.
    std::ranges::sort(nodes, {}, &SimulatedNode::name);
    scenario.InjectFault(FaultKind::kCrash, *nodes[2], 30s);
    scenario.RunFor(10s);
    scenario.DamageItem(*nodes[0], 9'000);
    scenario.DamageItem(*nodes[1], 9'000);
    scenario.RequestMigration();
    scenario.RunFor(15s);
    EXPECT_THAT(scenario.CallPrimary(scenario.MakeReadCommand(9'000)), HasSubstr("ERR data loss"));
    scenario.WaitUntil("the slot has moved",
                       [&] { return scenario.GetOwner() == scenario.target_shard(); });
    scenario.RunFor(30s);
    scenario.ExpectItem(9'000);
  }
}

TEST(DataLossScenario, IsNotDeclaredForReadErrorsThatEnd) {
  for (const DataKind kind : {DataKind::kStrings, DataKind::kHash}) {
    DamageScenario scenario("read errors on every copy", kind);
    for (SimulatedNode& node : scenario.nodes()) node.disk().options().read_error_probability = 1;
    EXPECT_THAT(scenario.CallPrimary(scenario.MakeReadCommand(9'000)), HasSubstr("TRYAGAIN"));
    scenario.WaitForCondition("damaged_file", true);
    scenario.RunFor(1min);
    for (SimulatedNode& node : scenario.nodes()) node.disk().options().read_error_probability = 0;
    scenario.WaitForCondition("damaged_file", false);
    scenario.ExpectOriginalContent();
  }
}

TEST(DataLossScenario, IsDeclaredForReadErrorsThatPersist) {
  DamageScenario scenario("an unreadable record on every copy", DataKind::kStrings);
  for (SimulatedNode* node : scenario.ListCopyNodes()) {
    scenario.DamageItem(*node, 9'000, Damage::kUnreadable);
  }
  EXPECT_THAT(scenario.CallPrimary(scenario.MakeReadCommand(9'000)), HasSubstr("TRYAGAIN"));
  scenario.RunFor(6min);
  EXPECT_THAT(scenario.CallPrimary(scenario.MakeReadCommand(9'000)), HasSubstr("ERR data loss"));
  scenario.ExpectItem(9'001);
  scenario.WaitUntilDamagedFilesAreGone();
}

}  // namespace
}  // namespace pinkv
