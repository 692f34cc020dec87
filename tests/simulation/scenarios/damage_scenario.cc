#include "simulation/scenarios/damage_scenario.h"

#include <gmock/gmock.h>

#include "runtime/async/state_file.h"
#include "storage/store/manifest.h"

namespace pinkv {
namespace {

ClusterOptions UseOneShard(ClusterOptions options) {
  options.shard_count = 1;
  return options;
}

}  // namespace

DamageScenario::DamageScenario(std::string_view name, ClusterOptions options)
    : Scenario(name, UseOneShard(std::move(options))) {
  for (int index = 0; index < kKeyCount; ++index) {
    CallPrimary({"SET", MakeKeyName(index), MakeValue(index)});
  }
  CreateSortedSet("scores", kMemberCount);
  RunAdminCommand({"verify", "0"});
}

std::string DamageScenario::MakeValue(int index) { return fmt::format("value{:.>100}", index); }

std::vector<SimulatedNode*> DamageScenario::ListVoterNodes() {
  std::vector<SimulatedNode*> voters;
  for (const Member& member : GetShard(kShard).members) {
    if (member.is_voter) voters.push_back(&GetNode(member.node));
  }
  return voters;
}

void DamageScenario::DamageValue(SimulatedNode& node, int index) {
  DamageText(node, ".values", MakeValue(index));
}

std::string DamageScenario::AcceptDataLoss() {
  for (SimulatedNode& node : nodes()) node.machine().SetTurnObserver([] {});
  return RecoverShard(kShard);
}

void DamageScenario::ExpectData(int lost_index) {
  for (int index = 0; index < kKeyCount; ++index) {
    if (index == lost_index) continue;
    ASSERT_THAT(CallPrimary({"GET", MakeKeyName(index)}), testing::HasSubstr(MakeValue(index)));
  }
  EXPECT_EQ(CallPrimary({"ZCOUNT", "scores", "0", "inf"}), std::to_string(kMemberCount));
  EXPECT_EQ(CallPrimary({"ZRANK", "scores", "1234"}), "1234");
}

void DamageScenario::HealAndCheckData() {
  HealAndCheckConvergence();
  ExpectData();
}

std::vector<std::string> ListFiles(const SimulatedNode& node, std::string_view suffix) {
  std::vector<std::string> paths;
  for (const auto& [path, size] : node.disk().ListFiles()) {
    if (path.contains("/shard-") && path.ends_with(suffix)) paths.push_back(path);
  }
  return paths;
}

size_t CountDirectories(const SimulatedNode& node, std::string_view suffix) {
  return ListFiles(node, fmt::format("{}/identity", suffix)).size();
}

void DamageText(SimulatedNode& node, std::string_view suffix, std::string_view text) {
  size_t count = 0;
  for (const std::string& path : ListFiles(node, suffix)) {
    const std::string content = node.disk().ReadFile(path).value();
    for (size_t offset = content.find(text); offset != std::string::npos;
         offset = content.find(text, offset + 1), ++count) {
      node.FlipBit(path, offset, 0);
    }
  }
  PINKV_CHECK(count > 0, "no {} file on {} contains {:?}", suffix, node.name(), text);
}

namespace {

Task<Status> ClearTags(Runtime& runtime, std::string directory) {
  StateFile file(runtime, std::move(directory), kManifestName, kManifestFormatVersion,
                 kSaltedManifestFormatVersion);
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> content, co_await file.Read());
  CO_ASSIGN_OR_RETURN(Manifest manifest, Decode<Manifest>(content.value()));
  for (StoredCheckpoint::Entry& entry : manifest.checkpoint.files) {
    const bool is_value_segment = entry.tag >> 32 == (entry.checksum >> 32 | 1);
    entry.tag = is_value_segment ? 0 : entry.tag & UINT16_MAX;  // A run keeps its position.
  }
  co_return co_await file.Write(Encode(manifest));
}

}  // namespace

void ClearCheckpointTags(Simulation& simulation, SimulatedNode& node,
                         const std::string& file_path) {
  const std::string directory = file_path.substr(0, file_path.rfind('/'));
  EXPECT_TRUE(simulation.RunTask(node.machine(), ClearTags(node.machine(), directory)));
}

}  // namespace pinkv
