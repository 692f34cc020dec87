// A restart meets damage in the indexes or the directory of a data file.
#include <gmock/gmock.h>

#include "simulation/scenarios/damage_scenario.h"

namespace pinkv {
namespace {

enum class DamageKind { kTwoBytes, kWholeBlock, kReadError };
enum class FilePart { kLastIndex, kFooter };

constexpr std::array kDamageKinds = {DamageKind::kTwoBytes, DamageKind::kWholeBlock,
                                     DamageKind::kReadError};

using DamagedFiles = std::vector<std::pair<SimulatedNode*, std::string>>;

void DamageBytes(SimulatedNode& node, const std::string& path, uint64_t offset, DamageKind kind) {
  if (kind == DamageKind::kReadError) return node.FailReads(path, offset, offset + 1);
  const uint64_t size = kind == DamageKind::kWholeBlock ? kBlockSize : 2;
  for (uint64_t index = 0; index < size; ++index) {
    node.FlipBit(path, AlignDown(offset, size) + index, 0);
  }
}

uint64_t FindOffset(const SectionFile& file, FilePart part) {
  if (part == FilePart::kFooter) return file.data_file()->file().size() - 2;
  return file.sections().data_end() - 10;
}

void ExpectRepairAfterRestart(Scenario& scenario, const DamagedFiles& damaged_files) {
  ASSERT_FALSE(damaged_files.empty());
  for (SimulatedNode& node : scenario.nodes()) node.Crash();
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  scenario.RunFor(20s);
  for (const auto& [node, path] : damaged_files) ASSERT_EQ(CountDirectories(*node, ".damaged"), 0);
  // A restart does not read both instances of an index or a directory.
  scenario.RunAdminCommand({"verify", "0"});
  scenario.RunFor(5s);
  for (const auto& [node, path] : damaged_files) ASSERT_FALSE(node->disk().Exists(path)) << path;
}

DamagedFiles DamageFiles(DamageScenario& scenario, FileKind kind, FilePart part,
                         DamageKind damage) {
  std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  // The index's block also has data, which one copy must supply.
  if (part == FilePart::kLastIndex && damage != DamageKind::kTwoBytes) voters.pop_back();
  DamagedFiles damaged_files;
  for (SimulatedNode* node : voters) {
    for (const auto& entry : node->FindCopy(kShard)->store.leases().current_checkpoint().files) {
      const DataFile& file = *entry.file->data_file();
      if (file.kind() != kind) continue;
      DamageBytes(*node, file.path(), FindOffset(*entry.file, part), damage);
      damaged_files.emplace_back(node, file.path());
    }
  }
  return damaged_files;
}

class IndexDamageScenario : public testing::TestWithParam<std::tuple<FileKind, FilePart>> {};

TEST_P(IndexDamageScenario, RestartClosesNoCopy) {
  const auto [kind, part] = GetParam();
  for (const DamageKind damage : kDamageKinds) {
    DamageScenario scenario(fmt::format("damage {}", std::to_underlying(damage)));
    const DamagedFiles damaged_files = DamageFiles(scenario, kind, part, damage);
    ASSERT_NO_FATAL_FAILURE(ExpectRepairAfterRestart(scenario, damaged_files));
    scenario.HealAndCheckData();
  }
}

TEST_P(IndexDamageScenario, ReplayedImportClosesNoCopy) {
  const auto [kind, part] = GetParam();
  ClusterOptions options;
  options.node.checkpoint_interval = 1h;
  options.node.segment_size_bytes = kMiB;
  Scenario scenario("replayed import", options);
  const std::string key = scenario.MakeKey("string");
  scenario.CallPrimary({"SET", key, "value"});
  scenario.CreateSortedSet(scenario.MakeKey("scores"), 1000);
  // The import then has only a part of the source's files.
  for (int index = 0; index < 20; ++index) scenario.CreateSortedSet(std::to_string(index), 300);
  scenario.RunAdminCommand({"verify", std::to_string(scenario.source_shard().value)});
  scenario.RequestMigration();
  scenario.WaitUntil("the slot has moved",
                     [&] { return scenario.GetOwner() == scenario.target_shard(); });
  int damaged_count = 0;
  for (SimulatedNode& node : scenario.nodes()) {
    ServedCopy* copy = node.FindCopy(scenario.target_shard());
    if (copy == nullptr) continue;
    ASSERT_THAT(copy->store.leases().current_checkpoint().files, testing::IsEmpty());
    for (const FileRef& file : copy->store.context().files.List(kind)) {
      const std::string content = node.disk().ReadFile(file->path()).value();
      const DirectoryLocation location = LocateDirectory(content).value();
      const SectionFile imported(
          file, 0,
          SectionDirectory::Decode(content.substr(location.offset, location.size)).value());
      DamageBytes(node, file->path(), FindOffset(imported, part), DamageKind::kTwoBytes);
      ++damaged_count;
    }
  }
  ASSERT_GE(damaged_count, 3);
  for (SimulatedNode& node : scenario.nodes()) node.Crash();
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  scenario.RunFor(20s);
  for (const SimulatedNode& node : scenario.nodes())
    ASSERT_EQ(CountDirectories(node, ".damaged"), 0);
  EXPECT_THAT(scenario.CallPrimary({"GET", key}), testing::HasSubstr("value"));
  EXPECT_EQ(scenario.CallPrimary({"ZCARD", scenario.MakeKey("scores")}), "1000");
  scenario.HealAndCheckConvergence();
}

INSTANTIATE_TEST_SUITE_P(
    , IndexDamageScenario,
    testing::Combine(testing::Values(FileKind::kValueSegment, FileKind::kRangeRun),
                     testing::Values(FilePart::kLastIndex, FilePart::kFooter)),
    [](const auto& parameter) {
      return fmt::format("{}{}",
                         std::get<0>(parameter.param) == FileKind::kRangeRun ? "Range" : "Value",
                         std::get<1>(parameter.param) == FilePart::kFooter ? "Footer" : "Index");
    });

TEST(RangeIndexDamageScenario, DamagedInnerIndexClosesNoCopy) {
  for (const bool is_transferred : {false, true}) {
    ClusterOptions options{.node_count = 3, .shard_count = 1};
    options.node.memory_bytes = 512 * kMiB;
    options.node.segment_size_bytes = 8 * kMiB;
    Scenario scenario(fmt::format("inner index, is_transferred={}", is_transferred), options);
    // About three groups.
    std::vector<std::string> command = {"HSET", "hash"};
    for (int index = 0; index < 300; ++index) {
      command.insert(command.end(), {std::to_string(index), std::string(16 * kKiB, 'x')});
    }
    ASSERT_EQ(scenario.CallPrimary(command), "300");
    scenario.RunAdminCommand({"verify", "0"});
    if (is_transferred) {
      scenario.InjectFault(FaultKind::kEmptyDisk, scenario.FindReplicaNode(), 1s);
      scenario.RunFor(5s);
      scenario.WaitUntilSettled();
    }
    DamagedFiles damaged_files;
    for (SimulatedNode& node : scenario.nodes()) {
      for (const std::string& path : ListFiles(node, ".range")) {
        // Only an index separates two values by more than 100 bytes.
        const std::string content = node.disk().ReadFile(path).value();
        const std::string value(16 * kKiB, 'x');
        size_t offset = 0;
        while (content.find(value, offset) < offset + 100) {
          offset = content.find(value, offset) + value.size();
        }
        ASSERT_NE(content.find(value, offset), std::string::npos);
        DamageBytes(node, path, offset + 100, DamageKind::kTwoBytes);
        damaged_files.emplace_back(&node, path);
      }
    }
    ASSERT_NO_FATAL_FAILURE(ExpectRepairAfterRestart(scenario, damaged_files));
    EXPECT_EQ(scenario.CallPrimary({"HLEN", "hash"}), "300");
    scenario.HealAndCheckConvergence();
  }
}

// A restart needs a part of each instance, and has no intact index of a dropped section.
TEST(ValueIndexDamageScenario, InstancesAreCombinedBesideADamagedDroppedSection) {
  ClusterOptions options{.node_count = 3};
  options.node.checkpoint_interval = 1h;
  options.node.segment_size_bytes = 8 * kMiB;
  Scenario scenario("combined indexes", options);
  const std::string shard_name = std::to_string(scenario.source_shard().value);
  scenario.CallPrimary({"SET", scenario.MakeKey("migrated"), "value"});
  for (int index = 0; index < 100; ++index)
    scenario.CallPrimary({"SET", std::to_string(index), "value"});
  scenario.RunAdminCommand({"verify", shard_name});
  scenario.RequestMigration();
  scenario.WaitUntil("the slot has moved",
                     [&] { return scenario.GetOwner() == scenario.target_shard(); });
  scenario.RunFor(10s);
  scenario.RunAdminCommand({"verify", shard_name});
  for (SimulatedNode& node : scenario.nodes()) {
    const FileSetEntry& entry =
        node.FindCopy(scenario.source_shard())->store.leases().current_checkpoint().files.at(0);
    ASSERT_TRUE(entry.dropped_slots.Contains(scenario.slot()));
    const SectionFile& file = *entry.file;
    const Section dropped = file.sections().FindSection(scenario.slot()).value();
    for (const uint64_t offset :
         {dropped.offset + dropped.tag + 2, FindOffset(file, FilePart::kLastIndex),
          file.index_copy_offset().value()}) {
      DamageBytes(node, file.data_file()->path(), offset, DamageKind::kTwoBytes);
    }
  }
  for (SimulatedNode& node : scenario.nodes()) node.Crash();
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  scenario.RunFor(20s);
  for (const SimulatedNode& node : scenario.nodes())
    ASSERT_EQ(CountDirectories(node, ".damaged"), 0);
  for (int index = 0; index < 100; ++index) {
    EXPECT_THAT(scenario.CallPrimary({"GET", std::to_string(index)}), testing::HasSubstr("value"));
  }
  scenario.HealAndCheckConvergence();
}

}  // namespace
}  // namespace pinkv
