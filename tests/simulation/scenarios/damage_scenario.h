// A scenario with one shard and known data, which may lose more than one disk.
#pragma once

#include "simulation/scenarios/scenario.h"

namespace pinkv {

inline constexpr ShardId kShard{0};

class DamageScenario : public Scenario {
 public:
  static constexpr int kKeyCount = 200;
  static constexpr int kMemberCount = 3000;

  // Writes the strings and the sorted set "scores", and waits for a checkpoint on every copy.
  explicit DamageScenario(std::string_view name, ClusterOptions options = {});

  static std::string MakeKeyName(int index) { return fmt::format("key{}", index); }
  static std::string MakeValue(int index);

  std::vector<SimulatedNode*> ListVoterNodes();
  // Flips a bit in each instance of the value on the node's disk, apart from the log.
  static void DamageValue(SimulatedNode& node, int index);

  // Runs recover-shard and returns its reply. Ends the checks of StateMonitor, which allow no loss.
  std::string AcceptDataLoss();

  // Expects the initial data on the primary, apart from the key with `lost_index`.
  void ExpectData(int lost_index = -1);
  void HealAndCheckData();
};

// The paths in the node's copies that end in `suffix`.
std::vector<std::string> ListFiles(const SimulatedNode& node, std::string_view suffix);
size_t CountDirectories(const SimulatedNode& node, std::string_view suffix);
// Flips a bit of each occurrence of `text` in those files. Aborts if there is none.
void DamageText(SimulatedNode& node, std::string_view suffix, std::string_view text);

// Leaves the manifest beside `file_path` without the checksums of its files' indexes, as version
// 0.3 wrote it. `node` is stopped.
void ClearCheckpointTags(Simulation& simulation, SimulatedNode& node, const std::string& file_path);

}  // namespace pinkv
