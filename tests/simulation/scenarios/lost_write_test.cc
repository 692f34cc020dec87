// A lost write leaves the bytes of an older file, whose records and blocks have valid checksums.
#include <gmock/gmock.h>

#include "simulation/scenarios/damage_scenario.h"
#include "simulation/workload/simulated_operator.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr int kItemCount = 300;

class LostWriteScenario : public Scenario {
 public:
  explicit LostWriteScenario(std::string_view name) : Scenario(name, {.shard_count = 1}) {}

  static std::string MakeValue(int version, int index) {
    return fmt::format("<version {} of item {:05}>", version, index);
  }
  static std::string MakeItemKey(int index) { return fmt::format("{{a}}{:05}", index); }

  // Writes every item, as a string or as a field of "hash", and waits for the checkpoints.
  void WriteVersion(int version, bool is_hash) {
    std::vector<std::string> command = {"MSET"};
    if (is_hash) command = {"HSET", "hash"};
    for (int index = 0; index < kItemCount; ++index) {
      command.push_back(MakeItemKey(index));
      command.push_back(MakeValue(version, index));
    }
    CallPrimary(command);
    RunAdminCommand({"verify", "0"});
  }

  // The checkpoint's last file on `node` that contains `text`.
  std::string FindFile(SimulatedNode& node, std::string_view text) {
    std::string found;
    for (const auto& entry : node.FindCopy(kShard)->store.leases().current_checkpoint().files) {
      const std::string& path = entry.file->data_file()->path();
      if (node.disk().ReadFile(path)->contains(text)) found = path;
    }
    PINKV_CHECK(!found.empty(), "{} has no file with {}", node.name(), text);
    return found;
  }

  // Gives the bytes [begin, end) of the file the content that they have in `old_content`.
  static void RestoreBytes(SimulatedNode& node, const std::string& path,
                           std::string_view old_content, size_t begin, size_t end) {
    const std::string content = node.disk().ReadFile(path).value();
    PINKV_CHECK(content.compare(begin, end - begin, old_content, begin, end - begin) != 0);
    for (size_t offset = begin; offset < end; ++offset) {
      for (int bit = 0; bit < 8; ++bit) {
        if ((content[offset] ^ old_content[offset]) >> bit & 1) node.FlipBit(path, offset, bit);
      }
    }
  }

  void RestartNodes(const std::function<void()>& while_stopped = [] {}) {
    for (SimulatedNode& node : nodes()) node.Crash();
    while_stopped();
    for (SimulatedNode& node : nodes()) node.Start();
    RunFor(1s);
    WaitUntilSettled();
  }

  void ExpectVersion(SimulatedNode& node, int version, bool is_hash) {
    for (int index = 0; index < kItemCount; ++index) {
      std::vector<std::string> command = {"GET", MakeItemKey(index)};
      if (is_hash) command = {"HGET", "hash", MakeItemKey(index)};
      ASSERT_THAT(CallCopy(node, kShard, command), HasSubstr(MakeValue(version, index)));
    }
  }

  std::vector<SimulatedNode*> ListVoterNodes() {
    std::vector<SimulatedNode*> voters;
    for (const Member& member : GetShard(kShard).members) voters.push_back(&GetNode(member.node));
    return voters;
  }
};

TEST(LostWriteScenario, OutdatedValuesAreNeitherServedNorKept) {
  for (const bool is_hash : {false, true}) {
    for (const bool is_repaired_first : {false, true}) {
      LostWriteScenario scenario(fmt::format("hash {}, repair {}", is_hash, is_repaired_first));
      SimulatedNode& node = scenario.GetPrimaryNode(kShard);
      // A hash's first run has insertions, whose weights differ from those of later runs.
      scenario.WriteVersion(0, is_hash);
      scenario.WriteVersion(1, is_hash);
      const std::string old_content =
          node.disk().ReadFile(scenario.FindFile(node, scenario.MakeValue(1, 0))).value();
      scenario.WriteVersion(2, is_hash);
      const std::string path = scenario.FindFile(node, scenario.MakeValue(2, 0));
      scenario.RestartNodes();
      scenario.RestoreBytes(node, path, old_content, 0, kBlockSize);
      if (is_repaired_first) scenario.RunAdminCommand({"verify", "0"});
      scenario.ExpectVersion(node, 2, is_hash);
      scenario.WaitUntil("the file is rewritten", [&] { return !node.disk().Exists(path); });
      scenario.RestartNodes();
      scenario.ExpectVersion(node, 2, is_hash);
    }
  }
}

TEST(LostWriteScenario, OutdatedIndexIsNotLoaded) {
  // A file with 200 sections has an index copy.
  for (const int key_count : {1, 200}) {
    LostWriteScenario scenario(fmt::format("index of {} keys", key_count));
    SimulatedNode& node = scenario.GetPrimaryNode(kShard);
    const auto write_keys = [&](int version) {
      for (int index = 0; index < key_count; ++index) {
        scenario.CallPrimary({"SET", std::to_string(index), scenario.MakeValue(version, index),
                              "EXAT", std::to_string(4'000'000'000 + version)});
      }
      scenario.RunAdminCommand({"verify", "0"});
      return scenario.FindFile(node, scenario.MakeValue(version, 0));
    };
    const std::string old_content = node.disk().ReadFile(write_keys(1)).value();
    const std::string path = write_keys(2);
    ASSERT_EQ(node.disk().ReadFile(path)->size(), old_content.size());
    // The directory takes the last block. The index copy, if any, takes the two before it.
    const size_t end = old_content.size() - kBlockSize;
    const size_t begin = key_count == 1 ? 0 : end - 2 * kBlockSize;
    scenario.RestartNodes([&] { scenario.RestoreBytes(node, path, old_content, begin, end); });
    for (SimulatedNode* voter : scenario.ListVoterNodes()) {
      for (int index = 0; index < key_count; ++index) {
        ASSERT_EQ(scenario.CallCopy(*voter, kShard, {"EXPIRETIME", std::to_string(index)}),
                  "4000000002");
      }
    }
  }
}

TEST(LostWriteScenario, OutdatedRangeIndexIsNotLoaded) {
  // The padding moves the index within its 4 KiB.
  for (const size_t padding_bytes : {1, 1000, 2000, 3000}) {
    LostWriteScenario scenario(fmt::format("index after {} more bytes", padding_bytes));
    SimulatedNode& node = scenario.GetPrimaryNode(kShard);
    const auto recreate_hash = [&](int version) {
      scenario.CallPrimary({"DEL", "hash"});
      scenario.RunAdminCommand({"verify", "0"});
      scenario.CallPrimary({"HSET", "hash", "padding", std::string(padding_bytes, 'p')});
      scenario.WriteVersion(version, /*is_hash=*/true);
      return scenario.FindFile(node, scenario.MakeValue(version, 0));
    };
    const std::string old_content = node.disk().ReadFile(recreate_hash(1)).value();
    const std::string path = recreate_hash(2);
    ASSERT_EQ(node.disk().ReadFile(path)->size(), old_content.size());
    const size_t end = old_content.size() - kBlockSize;
    scenario.RestartNodes(
        [&] { scenario.RestoreBytes(node, path, old_content, end - kBlockSize, end); });
    for (SimulatedNode* voter : scenario.ListVoterNodes()) {
      scenario.ExpectVersion(*voter, 2, /*is_hash=*/true);
    }
  }
}

TEST(LostWriteScenario, FlippedBitInLargeBlockBeforeIndexClosesNoCopy) {
  LostWriteScenario scenario("large block");
  SimulatedNode& node = scenario.GetPrimaryNode(kShard);
  const std::string value(16 * kKiB, 'x');
  for (int index = 0; index < 22; ++index) {
    scenario.CallPrimary({"HSET", "hash", std::to_string(index), value});
  }
  scenario.RunAdminCommand({"verify", "0"});
  const std::string path = scenario.FindFile(node, value);
  const size_t offset = node.disk().ReadFile(path)->rfind(value) + value.size() / 2;
  scenario.RestartNodes([&] { node.FlipBit(path, offset, 0); });
  scenario.WaitUntil("the file is rewritten", [&] { return !node.disk().Exists(path); });
  EXPECT_EQ(CountDirectories(node, ".damaged"), 0);
  EXPECT_GT(scenario.GetProbeCount("repair.file_released"), 0);
}

TEST(LostWriteScenario, RepairDoesNotSpreadOutdatedMembers) {
  for (int outdated_index = 0; outdated_index < 3; ++outdated_index) {
    LostWriteScenario scenario(fmt::format("outdated voter {}", outdated_index));
    const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
    SimulatedNode& node = *voters[outdated_index];
    scenario.WriteVersion(0, /*is_hash=*/true);
    scenario.WriteVersion(1, /*is_hash=*/true);
    const std::string old_content =
        node.disk().ReadFile(scenario.FindFile(node, scenario.MakeValue(1, 0))).value();
    scenario.WriteVersion(2, /*is_hash=*/true);
    scenario.RestartNodes();
    for (SimulatedNode* voter : voters) {
      const std::string path = scenario.FindFile(*voter, scenario.MakeValue(2, 0));
      if (voter == &node) {
        scenario.RestoreBytes(node, path, old_content, 0, 2 * kBlockSize);
      } else {
        voter->FlipBit(path, voter->disk().ReadFile(path)->rfind("<version"), 0);
      }
    }
    scenario.RunAdminCommand({"verify", "0"});
    for (SimulatedNode* voter : voters) scenario.ExpectVersion(*voter, 2, /*is_hash=*/true);
  }
}

TEST(LostWriteScenario, DifferentDamageInOneChunkLosesNothing) {
  LostWriteScenario scenario("neighbouring records");
  scenario.WriteVersion(1, /*is_hash=*/false);
  scenario.RestartNodes();
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  // Each of three records is intact on one copy only.
  for (int copy_index = 0; copy_index < 3; ++copy_index) {
    for (int index = 0; index < 3; ++index) {
      if (index != copy_index)
        DamageText(*voters[copy_index], ".values", scenario.MakeValue(1, index));
    }
  }
  for (SimulatedNode* voter : voters) scenario.ExpectVersion(*voter, 1, /*is_hash=*/false);
  EXPECT_TRUE(CheckVerification(scenario.RunAdminCommand({"verify", "0"})).IsConsistent());
  EXPECT_EQ(scenario.GetProbeCount("repair.record_lost"), 0);
}

TEST(LostWriteScenario, OutdatedValueIsNotTheLastResort) {
  LostWriteScenario scenario("no intact record");
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  const auto write_value = [&](int version) {
    scenario.CallPrimary({"SET", "key", scenario.MakeValue(version, 0)});
    scenario.RunAdminCommand({"verify", "0"});
    return scenario.FindFile(*voters[0], scenario.MakeValue(version, 0));
  };
  const std::string old_content = voters[0]->disk().ReadFile(write_value(1)).value();
  const std::string path = write_value(2);
  scenario.RestartNodes();
  scenario.RestoreBytes(*voters[0], path, old_content, 0, kBlockSize);
  for (const int index : {1, 2}) DamageText(*voters[index], ".values", scenario.MakeValue(2, 0));
  for (SimulatedNode* voter : voters) {
    EXPECT_THAT(scenario.CallCopy(*voter, kShard, {"GET", "key"}), HasSubstr("ERR data loss"));
  }
}

}  // namespace
}  // namespace pinkv
