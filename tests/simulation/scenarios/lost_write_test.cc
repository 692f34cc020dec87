// A lost write leaves the bytes of an older file, whose records and blocks have valid checksums.
#include <gmock/gmock.h>

#include "cluster/metadata/json.h"
#include "simulation/scenarios/damage_scenario.h"
#include "simulation/workload/simulated_operator.h"
#include "storage/log/repair_source.h"
#include "tools/salvage/salvage.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr int kItemCount = 300;

class LostWriteScenario : public Scenario {
 public:
  // Unless `is_salted`, the copies write the files of format level 3 until they restart.
  LostWriteScenario(std::string_view name, bool is_salted,
                    ClusterOptions options = {.shard_count = 1})
      : Scenario(name, std::move(options)) {
    for (SimulatedNode* voter : ListVoterNodes()) {
      voter->FindCopy(kShard)->store.context().files.set_writes_salted_files(is_salted);
    }
  }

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

  int CountUnsaltedFiles() {
    int file_count = 0;
    for (SimulatedNode& node : nodes()) {
      node.VisitCopies([&](ServedCopy& copy) {
        for (const auto& entry : copy.store.leases().current_checkpoint().files) {
          file_count += int{entry.file->salt() == 0};
        }
      });
    }
    return file_count;
  }

  // Stops all nodes, and salvages the voters' copies on the node of the first one.
  SalvageReport SalvageVoters(size_t copy_count = 3) {
    SimulatedNode& first = *ListVoterNodes().front();
    std::vector<std::string> paths;
    std::vector<std::shared_ptr<Inode>> directories;
    for (SimulatedNode* voter : ListVoterNodes()) {
      directories.push_back(
          voter->disk().FindInode(voter->FindCopy(kShard)->store.context().files.directory()));
    }
    for (SimulatedNode& node : nodes()) node.Crash();
    for (const std::shared_ptr<Inode>& directory : directories) {
      const std::string name = fmt::format("source{}", paths.size());
      first.disk().FindInode("/")->Relink("", name, directory);
      paths.push_back("/" + name);
    }
    paths.resize(copy_count);
    BackgroundScheduler scheduler;
    const Epoch epoch{GetShard(kShard).reserved_epoch.value + 1};
    return simulation()
        .RunTask(first.machine(),
                 SalvageIntoCopy({first.machine(), scheduler, *GetView().cluster, kShard, paths},
                                 "/result", epoch))
        .value();
  }
};

class LostWriteTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(, LostWriteTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "Salted" : "Unsalted";
});

TEST_P(LostWriteTest, OutdatedValuesAreNeitherServedNorKept) {
  for (const bool is_hash : {false, true}) {
    for (const bool is_repaired_first : {false, true}) {
      LostWriteScenario scenario(fmt::format("hash {}, repair {}", is_hash, is_repaired_first),
                                 GetParam());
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

TEST_P(LostWriteTest, OutdatedIndexIsNotLoaded) {
  // A file with 200 sections has an index copy.
  for (const int key_count : {1, 200}) {
    LostWriteScenario scenario(fmt::format("index of {} keys", key_count), GetParam());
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

// Deletes and recreates "hash". On `node`, the `lost_bytes` that end with the
// index of the new run then have the content of the old run. `padding_bytes` move that index.
void LoseRangeIndexWrite(LostWriteScenario& scenario, SimulatedNode& node, size_t padding_bytes,
                         size_t lost_bytes) {
  const auto recreate_hash = [&](int version) {
    for (const char* key : {"hash", "3560"}) scenario.CallPrimary({"DEL", key});
    scenario.RunAdminCommand({"verify", "0"});
    // A salvage loads one slot at a time, so this key of slot 0 keeps it from using the run's tag.
    scenario.CallPrimary({"HSET", "3560", "field", std::string(kBlockSize, 'x')});
    scenario.CallPrimary({"HSET", "hash", "padding", std::string(padding_bytes, 'p')});
    scenario.WriteVersion(version, /*is_hash=*/true);
    return scenario.FindFile(node, scenario.MakeValue(version, 0));
  };
  const auto get_data_end = [&] {
    return node.FindCopy(kShard)
        ->store.leases()
        .current_checkpoint()
        .files.back()
        .file->sections()
        .data_end();
  };
  // The size of the index depends on the random collection id, and grows with the log address.
  std::string old_content;
  std::string path;
  uint64_t data_end = 0;
  for (int attempt = 0; attempt == 0 || get_data_end() != data_end; ++attempt) {
    PINKV_CHECK(attempt < 100, "no two consecutive runs have indexes of equal size");
    old_content = node.disk().ReadFile(recreate_hash(1)).value();
    data_end = get_data_end();
    path = recreate_hash(2);
  }
  const size_t end = AlignUp(data_end, kBlockSize);
  scenario.RestoreBytes(node, path, old_content, end - lost_bytes, end);
}

TEST_P(LostWriteTest, OutdatedRangeIndexIsNotLoaded) {
  for (const size_t padding_bytes : {1, 1000, 2000, 3000}) {
    for (const size_t lost_bytes : {kBlockSize, 2 * kBlockSize}) {
      LostWriteScenario scenario(fmt::format("index after {} more bytes", padding_bytes),
                                 GetParam());
      LoseRangeIndexWrite(scenario, scenario.GetPrimaryNode(kShard), padding_bytes, lost_bytes);
      scenario.RestartNodes();
      for (SimulatedNode* voter : scenario.ListVoterNodes()) {
        scenario.ExpectVersion(*voter, 2, /*is_hash=*/true);
      }
    }
  }
}

TEST_P(LostWriteTest, SalvageDoesNotTrustAnOutdatedRangeIndex) {
  for (const size_t voter_index : {0, 1, 2}) {
    LostWriteScenario scenario(fmt::format("index of voter {}", voter_index), GetParam());
    LoseRangeIndexWrite(scenario, *scenario.ListVoterNodes()[voter_index], /*padding_bytes=*/1000,
                        kBlockSize);
    const SalvageReport report = scenario.SalvageVoters();
    EXPECT_THAT(report.losses, testing::IsEmpty());
    EXPECT_EQ(report.key_count, 2);
  }
}

TEST_P(LostWriteTest, SalvageDoesNotTrustAnOutdatedValueIndex) {
  LostWriteScenario scenario("outdated value index", GetParam());
  SimulatedNode& node = *scenario.ListVoterNodes().front();
  const auto write_keys = [&](int version) {
    std::vector<std::string> command = {"MSET"};
    for (int index = 0; index < 100; ++index) {
      command.push_back(scenario.MakeItemKey(version * 100 + index));
      command.push_back(scenario.MakeValue(version, index));
    }
    scenario.CallPrimary(command);
    scenario.RunAdminCommand({"verify", "0"});
    return scenario.FindFile(node, scenario.MakeValue(version, 0));
  };
  const std::string old_content = node.disk().ReadFile(write_keys(1)).value();
  const std::string path = write_keys(2);
  scenario.RestoreBytes(node, path, old_content, kBlockSize, 2 * kBlockSize);
  const SalvageReport report = scenario.SalvageVoters();
  EXPECT_THAT(report.losses, testing::IsEmpty());
  EXPECT_EQ(report.key_count, 200);
}

TEST_P(LostWriteTest, SalvageWritesNoOutdatedDataFromBesideOtherDamage) {
  for (const bool is_hash : {false, true}) {
    LostWriteScenario scenario(fmt::format("last copy, hash {}", is_hash), GetParam());
    SimulatedNode& node = *scenario.ListVoterNodes().front();
    scenario.WriteVersion(0, is_hash);
    scenario.WriteVersion(1, is_hash);
    const std::string old_content =
        node.disk().ReadFile(scenario.FindFile(node, scenario.MakeValue(1, 0))).value();
    scenario.WriteVersion(2, is_hash);
    const std::string path = scenario.FindFile(node, scenario.MakeValue(2, 0));
    scenario.RestoreBytes(node, path, old_content, 0, 2 * kBlockSize);
    node.FlipBit(path, 2 * kBlockSize + 100, 0);
    EXPECT_FALSE(scenario.SalvageVoters(/*copy_count=*/1).losses.empty());
    for (const auto& [name, inode] : node.disk().FindInode("/result")->entries()) {
      EXPECT_FALSE(node.disk().ReadFile("/result/" + name)->contains("<version 1 ")) << name;
    }
  }
}

TEST_P(LostWriteTest, SalvageUsesWrongChunksOnWhichTwoCopiesAgree) {
  for (const bool is_hash : {false, true}) {
    LostWriteScenario scenario(fmt::format("agreement, hash {}", is_hash), GetParam());
    scenario.WriteVersion(1, is_hash);
    // Each item is damaged in at most one copy.
    for (uint64_t offset = 100; SimulatedNode* voter : scenario.ListVoterNodes()) {
      voter->FlipBit(scenario.FindFile(*voter, scenario.MakeValue(1, 0)), offset, 0);
      offset += kBlockSize + 200;
    }
    EXPECT_THAT(scenario.SalvageVoters().losses, testing::IsEmpty());
  }
}

TEST_P(LostWriteTest, SalvagePrefersIntactChunksDespiteDamageOnEveryInput) {
  for (const size_t outdated_index : {0, 1, 2}) {
    ClusterOptions options{.shard_count = 1};
    options.node.segment_size_bytes = kMiB;
    LostWriteScenario scenario(fmt::format("outdated input {}", outdated_index), GetParam(),
                               options);
    const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
    // The run has four chunks.
    const auto write_fields = [&](int version) {
      std::vector<std::string> command = {"HSET", "hash"};
      for (int index = 0; index < 200; ++index) {
        command.push_back(scenario.MakeItemKey(index));
        command.push_back(scenario.MakeValue(version, index) + std::string(1000, '.'));
      }
      scenario.CallPrimary(command);
      scenario.RunAdminCommand({"verify", "0"});
      return scenario.FindFile(*voters[outdated_index], scenario.MakeValue(version, 0));
    };
    write_fields(0);
    const std::string old_content =
        voters[outdated_index]->disk().ReadFile(write_fields(1)).value();
    write_fields(2);
    for (size_t index = 0; index < voters.size(); ++index) {
      const std::string path = scenario.FindFile(*voters[index], scenario.MakeValue(2, 0));
      voters[index]->FlipBit(path, index * 2 * kBlockSize, 0);
      if (index != outdated_index) continue;
      scenario.RestoreBytes(*voters[index], path, old_content, kChunkBytes,
                            kChunkBytes + 3 * kBlockSize);
      voters[index]->FlipBit(path, kChunkBytes + 5 * kBlockSize, 0);
    }
    EXPECT_THAT(scenario.SalvageVoters().losses, testing::IsEmpty());
    std::string output;
    for (const auto& [name, inode] : voters[0]->disk().FindInode("/result")->entries()) {
      output += voters[0]->disk().ReadFile("/result/" + name).value();
    }
    for (int index = 0; index < 200; ++index)
      ASSERT_TRUE(output.contains(scenario.MakeValue(2, index))) << index;
  }
}

TEST_P(LostWriteTest, FlippedBitInLargeBlockBeforeIndexClosesNoCopy) {
  LostWriteScenario scenario("large block", GetParam());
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

TEST_P(LostWriteTest, WrongBytesBeforeRangeIndexCloseNoCopy) {
  LostWriteScenario scenario("wrong bytes before the index", GetParam());
  SimulatedNode& node = scenario.GetPrimaryNode(kShard);
  const std::string value(16 * kKiB, 'x');
  for (int index = 0; index < 22; ++index) {
    scenario.CallPrimary({"HSET", "hash", std::to_string(index), value});
  }
  scenario.RunAdminCommand({"verify", "0"});
  const std::string path = scenario.FindFile(node, value);
  const size_t offset = node.disk().ReadFile(path)->rfind(value) + value.size() / 2;
  scenario.RestartNodes([&] {
    for (const size_t distance : {0, 1}) node.FlipBit(path, offset + distance, 0);
  });
  scenario.WaitUntil("the file is rewritten", [&] { return !node.disk().Exists(path); });
  EXPECT_EQ(CountDirectories(node, ".damaged"), 0);
  EXPECT_GT(scenario.GetProbeCount("repair.file_released"), 0);
}

TEST_P(LostWriteTest, RepairDoesNotSpreadOutdatedMembers) {
  for (int outdated_index = 0; outdated_index < 3; ++outdated_index) {
    LostWriteScenario scenario(fmt::format("outdated voter {}", outdated_index), GetParam());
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

TEST_P(LostWriteTest, DifferentDamageInOneChunkLosesNothing) {
  LostWriteScenario scenario("neighbouring records", GetParam());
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

TEST_P(LostWriteTest, OutdatedValueIsNotTheLastResort) {
  LostWriteScenario scenario("no intact record", GetParam());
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

// Only the first voter has the record of item 0 with a valid checksum, but it is outdated.
TEST(LostWriteScenario, OutdatedRecordBesideDamageIsAnErrorBeforeAndAfterTheConversion) {
  for (const bool is_converted_first : {false, true}) {
    LostWriteScenario scenario(fmt::format("converted first {}", is_converted_first),
                               /*is_salted=*/false);
    const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
    scenario.WriteVersion(1, /*is_hash=*/false);
    const std::string old_content =
        voters[0]->disk().ReadFile(scenario.FindFile(*voters[0], scenario.MakeValue(1, 0))).value();
    scenario.WriteVersion(2, /*is_hash=*/false);
    scenario.RestartNodes();
    const std::string value = scenario.MakeValue(2, 0);
    const std::string path = scenario.FindFile(*voters[0], value);
    const std::string content = voters[0]->disk().ReadFile(path).value();
    const size_t begin = AlignDown(content.find(value), kBlockSize);
    scenario.RestoreBytes(*voters[0], path, old_content, begin, begin + kBlockSize);
    voters[0]->FlipBit(path, content.find("<version", begin == 0 ? 2 * kBlockSize : 0), 0);
    for (const int index : {1, 2}) DamageText(*voters[index], ".values", value);

    const auto expect_only_item_0_lost = [&] {
      for (SimulatedNode* voter : voters) {
        for (int index = 0; index < kItemCount; ++index) {
          ASSERT_THAT(scenario.CallCopy(*voter, kShard, {"GET", scenario.MakeItemKey(index)}),
                      HasSubstr(index == 0 ? "ERR data loss" : scenario.MakeValue(2, index)));
        }
      }
    };
    if (!is_converted_first) expect_only_item_0_lost();
    scenario.RunFor(90s);
    ASSERT_EQ(scenario.CountUnsaltedFiles(), 0);
    EXPECT_TRUE(voters[0]->disk().Exists(path + ".kept"));
    scenario.RestartNodes();
    expect_only_item_0_lost();
  }
}

// A flipped bit can be undone, which proves the other records. Two wrong bytes cannot.
TEST(LostWriteScenario, LastUnsaltedRecordIsUsedOnlyIfItsChunkCanBeRestored) {
  for (const size_t wrong_byte_count : {1, 2}) {
    LostWriteScenario scenario(fmt::format("{} wrong bytes", wrong_byte_count),
                               /*is_salted=*/false);
    const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
    scenario.WriteVersion(1, /*is_hash=*/false);
    scenario.RestartNodes();
    for (const int index : {1, 2}) DamageText(*voters[index], ".values", scenario.MakeValue(1, 0));
    const std::string path = scenario.FindFile(*voters[0], scenario.MakeValue(1, 1));
    const size_t offset = voters[0]->disk().ReadFile(path)->find(scenario.MakeValue(1, 1));
    for (size_t distance = 0; distance < wrong_byte_count; ++distance)
      voters[0]->FlipBit(path, offset + distance, 0);
    for (SimulatedNode* voter : voters) {
      EXPECT_THAT(scenario.CallCopy(*voter, kShard, {"GET", scenario.MakeItemKey(0)}),
                  HasSubstr(wrong_byte_count == 1 ? scenario.MakeValue(1, 0) : "ERR data loss"));
    }
  }
}

TEST(LostWriteScenario, OutdatedValueIndexBesideDamageIsNotLoadedAtTheFirstStart) {
  LostWriteScenario scenario("outdated index beside damage", /*is_salted=*/false);
  SimulatedNode& node = scenario.GetPrimaryNode(kShard);
  const auto write_keys = [&](int version) {
    scenario.CallPrimary(
        {"EVAL", "for i = 1, 100 do redis.call('SET', KEYS[1] .. i, ARGV[1], 'EXAT', ARGV[2]) end",
         "1", "{a}", scenario.MakeValue(version, 0), std::to_string(4'000'000'000 + version)});
    scenario.RunAdminCommand({"verify", "0"});
    return scenario.FindFile(node, scenario.MakeValue(version, 0));
  };
  const std::string old_content = node.disk().ReadFile(write_keys(1)).value();
  const std::string path = write_keys(2);
  scenario.RestartNodes([&] {
    ClearCheckpointTags(scenario.simulation(), node, path);
    scenario.RestoreBytes(node, path, old_content, kBlockSize, old_content.size() - kBlockSize);
    node.FlipBit(path, old_content.find("<version"), 0);
  });
  for (SimulatedNode* voter : scenario.ListVoterNodes()) {
    EXPECT_EQ(scenario.CallCopy(*voter, kShard, {"EXPIRETIME", "{a}1"}), "4000000002");
  }
}

TEST(LostWriteScenario, CopiesConvertOneAfterAnotherAndStatusCountsTheirFiles) {
  LostWriteScenario scenario("conversion in turns", /*is_salted=*/false);
  constexpr int kFileCount = 30;
  for (int index = 0; index < kFileCount; ++index) {
    scenario.CallPrimary({"SET", std::to_string(index), std::string(100 * kKiB, 'x')});
    scenario.RunAdminCommand({"verify", "0"});
  }
  const auto fetch_summary = [&] {
    return Json::parse(scenario.RunAdminCommand({"status"})).at("older_formats");
  };
  scenario.RestartNodes();
  ASSERT_GE(scenario.CountUnsaltedFiles(), 3 * kFileCount / 2);
  EXPECT_EQ(fetch_summary().at("file_count"), scenario.CountUnsaltedFiles());
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  const auto is_rewriting = [](SimulatedNode* voter) {
    Store& store = voter->FindCopy(kShard)->store;
    return store.context().repair->HasDamagedFile(store.leases().current_checkpoint().files);
  };
  int64_t max_rewriting_count = 0;
  const auto is_converted = [&] {
    max_rewriting_count =
        std::max<int64_t>(max_rewriting_count, std::ranges::count_if(voters, is_rewriting));
    return scenario.CountUnsaltedFiles() == 0;
  };
  // The scrub interval is a week.
  ASSERT_TRUE(scenario.simulation().RunUntil(is_converted, 90s));
  EXPECT_EQ(max_rewriting_count, 1);
  EXPECT_EQ(fetch_summary(), (Json{{"file_count", 0}, {"unknown_copy_count", 0}}));
  voters[0]->Crash();
  scenario.RunFor(5s);
  EXPECT_EQ(fetch_summary().at("unknown_copy_count"), 1);
}

TEST(LostWriteScenario, ConversionSaltsValuesAndMembers) {
  ClusterOptions options{.shard_count = 1};
  options.node.scrub_interval = 10s;
  LostWriteScenario scenario("unsalted files", /*is_salted=*/false, options);
  for (const bool is_hash : {false, true}) scenario.WriteVersion(1, is_hash);
  ASSERT_GE(scenario.CountUnsaltedFiles(), 6);
  scenario.RestartNodes();
  scenario.RunFor(2 * options.node.scrub_interval);
  EXPECT_EQ(scenario.CountUnsaltedFiles(), 0);
  scenario.RestartNodes();
  for (SimulatedNode* voter : scenario.ListVoterNodes()) {
    for (const bool is_hash : {false, true}) scenario.ExpectVersion(*voter, 1, is_hash);
  }
}

TEST(LostWriteScenario, PendingFormatConversionDelaysNoOperation) {
  for (const std::string_view probe : {"node.deleting_copy", "migration.activating"}) {
    LostWriteScenario scenario(fmt::format("{} during a conversion", probe), /*is_salted=*/false);
    scenario.WriteVersion(1, /*is_hash=*/false);
    const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
    const auto defer_conversions = [&] {
      for (SimulatedNode* voter : voters) {
        if (voter->FindCopy(kShard) == nullptr) continue;
        Store& store = voter->FindCopy(kShard)->store;
        const FileRef file = store.leases().current_checkpoint().files.front().file->data_file();
        store.context().repair->RequestRewrite(file);
        store.context().repair->DeferRepair(*file, {ErrorCode::kNoSpace, "no space"});
      }
    };
    std::vector<std::string> command = {"replace-node", scenario.FindReplicaNode().name(),
                                        scenario.FindSpareNode().name()};
    if (probe.starts_with("migration")) {
      scenario.SubmitAdminCommand({"add-shard"});
      scenario.RunFor(3s);
      command = {"migrate", std::to_string(ComputeSlot("a").value), "1"};
    }
    defer_conversions();
    scenario.SubmitAdminCommand(command);
    const Duration deadline = scenario.GetElapsedTime() + 30s;
    while (scenario.GetProbeCount(probe) == 0) {
      if (scenario.GetElapsedTime() >= deadline) {
        ADD_FAILURE() << scenario.GetView().operations.rbegin()->second.record.detail;
        break;
      }
      defer_conversions();
      scenario.RunFor(10ms);
    }
    scenario.HealAndCheckConvergence();
  }
}

TEST(LostWriteScenario, ConversionThatReplacesALossMarkerCountsAsARepair) {
  DamageScenario scenario("conversion of a loss marker");
  // The restart empties the value caches.
  for (SimulatedNode& node : scenario.nodes()) node.Crash();
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  scenario.RunFor(1s);
  scenario.WaitUntilSettled();
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  voters[2]->Crash();
  scenario.RunFor(10s);
  for (const int index : {0, 1}) DamageScenario::DamageValue(*voters[index], 7);
  Store& store = voters[0]->FindCopy(kShard)->store;
  RepairSource& repair = *store.context().repair;
  for (const int index : {0, 1}) {
    voters[index]->FindCopy(kShard)->store.context().repair->RequestScrub();
  }
  scenario.WaitUntil("the value is lost", [&] { return repair.lost_count() == 1; });
  const FileSet& files = store.leases().current_checkpoint().files;
  scenario.WaitUntil("the marker is published", [&] { return !repair.HasDamagedFile(files); });
  scenario.RunFor(1s);
  voters[2]->Start();
  scenario.WaitUntil("the copy is back", [&] { return scenario.ListVoterNodes().size() == 3; });
  ASSERT_FALSE(repair.HasDamagedFile(files)) << "the audit preceded the conversion";
  for (const FileSetEntry& entry : files) repair.RequestRewrite(entry.file->data_file());
  ASSERT_TRUE(scenario.simulation().RunUntil(
      [&] { return scenario.GetProbeCount("repair.record_restored") > 0; }, 1s));
  EXPECT_TRUE(repair.HasReportedDamage(files));
  scenario.RunFor(30s);  // The other voter restores the value after its next audit.
  scenario.HealAndCheckData();
}

// The visible damage explains the wrong checksum of the chunk, but does not prove the rest.
TEST_P(LostWriteTest, OutdatedDataBesideDamageIsNotTheLastResort) {
  for (const bool is_hash : {false, true}) {
    LostWriteScenario scenario(fmt::format("partly outdated, hash {}", is_hash), GetParam());
    const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
    scenario.WriteVersion(0, is_hash);
    scenario.WriteVersion(1, is_hash);
    const std::string old_content =
        voters[0]->disk().ReadFile(scenario.FindFile(*voters[0], scenario.MakeValue(1, 0))).value();
    scenario.WriteVersion(2, is_hash);
    scenario.RestartNodes();
    for (SimulatedNode* voter : voters) {
      const std::string path = scenario.FindFile(*voter, scenario.MakeValue(2, 0));
      const size_t offset =
          voter->disk().ReadFile(path)->find("<version", voter == voters[0] ? 2 * kBlockSize : 0);
      for (const size_t distance : {0, 1}) voter->FlipBit(path, offset + distance, 0);
      if (voter == voters[0]) scenario.RestoreBytes(*voter, path, old_content, 0, kBlockSize);
    }
    for (int index = 0; index < kItemCount; ++index) {
      std::vector<std::string> command = {"GET", scenario.MakeItemKey(index)};
      if (is_hash) command = {"HGET", "hash", scenario.MakeItemKey(index)};
      ASSERT_THAT(
          scenario.CallCopy(*voters[1], kShard, command),
          testing::AnyOf(HasSubstr(scenario.MakeValue(2, index)), HasSubstr("ERR data loss")));
    }
  }
}

}  // namespace
}  // namespace pinkv
