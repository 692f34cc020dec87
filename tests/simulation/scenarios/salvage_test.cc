// Salvages copies with each kind of damage, and recovers a shard that has only damaged copies.
#include "tools/salvage/salvage.h"

#include <gmock/gmock.h>

#include "base/checksum.h"
#include "simulation/scenarios/damage_scenario.h"
#include "simulation/workload/backup_workload.h"
#include "tools/backup/restore.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kLossError = "ERR data loss";

// Three stopped copies. Their logs hold changes after the checkpoint.
class SalvageScenario : public DamageScenario {
 public:
  // `prepare` runs while the copies are open, and `add_to_log` after their last checkpoint.
  explicit SalvageScenario(std::string_view name,
                           const std::function<void(DamageScenario&)>& prepare = {},
                           const std::function<void(DamageScenario&)>& add_to_log = {})
      : DamageScenario(name, MakeOptions()) {
    if (prepare) prepare(*this);
    CallPrimary({"SET", "deleted", "value"});
    CallPrimary({"ZADD", "scores", "-1", "removed"});
    RunAdminCommand({"verify", "0"});
    if (add_to_log) add_to_log(*this);
    CallPrimary({"SET", "first", "first logged value"});
    CallPrimary({"DEL", "deleted"});
    CallPrimary({"ZREM", "scores", "removed"});
    CallPrimary({"EXPIRE", MakeKeyName(1), "100000"});
    CallPrimary({"SET", "second", "second logged value"});
    CallPrimary({"SET", "last", "1"});
    RunFor(100ms);
    for (SimulatedNode& node : nodes()) {
      paths_.push_back(node.FindCopy(kShard)->store.context().files.directory());
      node.Crash();
    }
  }

  // Copies the directories to the first node and salvages them there, into the backup
  // "/salvaged" on the client machine.
  SalvageInput SalvageIntoClientBackup(size_t copy_count) {
    SimulatedNode& node = nodes().front();
    const std::shared_ptr<Inode> root = node.disk().FindInode("/");
    std::vector<std::string> paths;
    for (size_t index = 0; index < copy_count; ++index) {
      const std::string name = fmt::format("source{}", index);
      root->Relink("", name, nodes()[index].disk().FindInode(paths_[index]));
      paths.push_back("/" + name);
    }
    const SalvageInput input{node.machine(), scheduler_, *GetView().cluster, kShard, paths};
    const auto report = simulation().RunTask(node.machine(), SalvageIntoBackup(input, "/salvaged"));
    PINKV_CHECK(report, "{}", report.error());
    client_machine().disk().FindInode("/")->Relink("", "salvaged",
                                                   node.disk().FindInode("/salvaged")->Clone());
    return input;
  }

  // The same, and into a copy on the first node. Only the results are left.
  SalvageReport Salvage(size_t copy_count) {
    SimulatedNode& node = nodes().front();
    const auto report = simulation().RunTask(
        node.machine(), SalvageIntoCopy(SalvageIntoClientBackup(copy_count), "/result",
                                        {GetShard(kShard).reserved_epoch.value + 1}));
    PINKV_CHECK(report, "{}", report.error());
    const std::shared_ptr<Inode> result = node.disk().FindInode("/result");
    result->Relink("", "identity", node.disk().FindInode(paths_[0] + "/identity"));
    for (SimulatedNode& other : nodes()) other.disk().Wipe();
    node.disk().FindInode("/")->Relink("", node.name(), std::make_shared<Inode>(true));
    node.disk()
        .FindInode(node.options().data_directory)
        ->Relink("", fmt::format("shard-0-{:016x}.retained", 1), result);
    return *report;
  }

  void Recover(std::string_view expected_description) {
    for (SimulatedNode& node : nodes()) node.Start();
    RunFor(5s);
    EXPECT_THAT(AcceptDataLoss(), HasSubstr(expected_description));
    WaitUntilSettled();
  }

  Status Restore(std::string directory, bool has_explicit_slots, RestoreReport* report = nullptr) {
    const RestoreOptions options{.directory = std::move(directory),
                                 .scratch_directory = "/scratch",
                                 .replaces_keys = true,
                                 .has_explicit_slots = has_explicit_slots};
    const ClusterAccess access = MakeClusterAccess(*this);
    BackupProgress progress;
    SlotSet slots;
    return simulation().RunTask(client_machine(),
                                RestoreBackup(access, options, progress, slots, report), 10min);
  }

  // What an operator does who prefers possibly outdated data to errors.
  void AcceptGuesses() {
    if (client_machine().disk().Exists("/salvaged/guesses")) {
      ASSERT_TRUE(Restore("/salvaged/guesses", /*has_explicit_slots=*/true));
    }
    RunAdminCommand({"accept-loss", "0-16383"});
  }

  void ExpectLoggedChanges() {
    EXPECT_EQ(CallPrimary({"EXISTS", "second"}), "1");
    EXPECT_EQ(CallPrimary({"EXISTS", "deleted"}), "0");
    EXPECT_EQ(CallPrimary({"ZCARD", "scores"}), std::to_string(kMemberCount));
    EXPECT_EQ(CallPrimary({"PERSIST", MakeKeyName(1)}), "1");
  }

 private:
  static ClusterOptions MakeOptions() {
    ClusterOptions options{.node_count = 3};
    options.node.checkpoint_interval = 1h;
    return options;
  }

  std::vector<std::string> paths_;
  BackgroundScheduler scheduler_;
};

void DamageDirectories(SimulatedNode& node, std::string_view suffix) {
  for (const std::string& path : ListFiles(node, suffix)) {
    node.FailReads(path, node.disk().GetUsedBytes(path) - 2 * kBlockSize);
  }
}

std::string FindLargestRangeFile(SimulatedNode& node) {
  return std::ranges::max(ListFiles(node, ".range"), {},
                          [&](const auto& file) { return node.disk().GetUsedBytes(file); });
}

// Damages the first block of fields, or the one `block_index` blocks later.
void DamageMembers(SimulatedNode& node, uint64_t block_index) {
  node.FlipBit(FindLargestRangeFile(node), block_index * kBlockSize + 2000, 0);
}

TEST(SalvageScenario, CopiesWithDifferentDamageYieldEverything) {
  SalvageScenario scenario("disjoint damage");
  auto& nodes = scenario.nodes();
  for (int index = 0; index < 3; ++index) {
    scenario.DamageValue(nodes[index], index);
    scenario.DamageValue(nodes[index], index + 1);
    DamageMembers(nodes[index], 2 * index);
    DamageText(nodes[index], ".log", index == 0 ? "first logged" : "second logged");
  }
  nodes[1].FailReads(ListFiles(nodes[1], "/manifest").at(0));
  const SalvageReport report = scenario.Salvage(3);
  EXPECT_THAT(report.losses, IsEmpty());
  EXPECT_EQ(report.key_count, scenario.kKeyCount + 4);
  scenario.Recover("its retained copy on n0");
  scenario.ExpectData();
  scenario.ExpectLoggedChanges();
}

TEST(SalvageScenario, AppliesTheRangeTombstonesOfRunsAndOfTheLog) {
  const auto trim = [](DamageScenario& open, int first) {
    EXPECT_EQ(open.CallPrimary(
                  {"ZREMRANGEBYSCORE", "board", std::to_string(first), std::to_string(first + 99)}),
              "100");
    EXPECT_EQ(open.CallPrimary({"ZADD", "board", std::to_string(first), std::to_string(first + 1)}),
              "1");
  };
  std::string expected;
  const auto prepare = [&](DamageScenario& open) {
    std::vector<std::string> command = {"ZADD", "board"};
    for (int number = 0; number < 3000; ++number)
      command.insert(command.end(), 2, std::to_string(number));
    open.CallPrimary(command);
    open.RunAdminCommand({"verify", "0"});
    trim(open, 100);
  };
  SalvageScenario scenario("tombstones", prepare, [&](DamageScenario& open) {
    trim(open, 500);
    expected = open.CallPrimary({"ZRANGE", "board", "0", "-1", "WITHSCORES"});
  });
  EXPECT_EQ(scenario.GetProbeCount("range.tombstone_applied"), 6);
  EXPECT_THAT(scenario.Salvage(1).losses, IsEmpty());
  scenario.Recover("its retained copy on n0");
  EXPECT_EQ(scenario.CallPrimary({"ZRANGE", "board", "0", "-1", "WITHSCORES"}), expected);
  EXPECT_EQ(scenario.CallPrimary({"ZCARD", "board"}), "2802");
}

TEST(SalvageScenario, RebuildsABlockThatIsDamagedInEveryCopy) {
  SalvageScenario scenario("same block");
  for (uint64_t offset = 500; SimulatedNode& node : scenario.nodes()) {
    const std::string path = FindLargestRangeFile(node);
    for (const uint64_t distance : {0, 1, 1000, 1001}) node.FlipBit(path, offset + distance, 0);
    offset += 203;
  }
  EXPECT_THAT(scenario.Salvage(3).losses, IsEmpty());
  scenario.Recover("its retained copy on n0");
  scenario.ExpectData();
  scenario.ExpectLoggedChanges();
}

TEST(SalvageScenario, ReportsTheMembersThatTheShardHadLostAndWritesNoFiller) {
  SalvageScenario scenario("loss marker", [](DamageScenario& open) {
    for (SimulatedNode& node : open.nodes()) {
      node.machine().SetTurnObserver([] {});
      node.Crash();
      for (const uint64_t offset : {2000, 2001})
        node.FlipBit(FindLargestRangeFile(node), offset, 0);
    }
    for (SimulatedNode& node : open.nodes()) node.Start();
    open.RunFor(5s);
    open.RunAdminCommand({"verify", "0"});
    open.RunFor(10s);
    ASSERT_GT(open.GetProbeCount("repair.range_lost"), 0);
  });
  EXPECT_THAT(scenario.Salvage(3).losses, ElementsAre(HasSubstr("some may be missing")));
  scenario.Recover("its retained copy on n0");
  EXPECT_THAT(scenario.CallPrimary({"ZRANGE", "scores", "0", "-1"}), HasSubstr(kLossError));
  scenario.AcceptGuesses();
  EXPECT_LT(std::stoi(scenario.CallPrimary({"ZCARD", "scores"})), scenario.kMemberCount);
  // A filler has the score 0, like one member.
  EXPECT_LE(std::stoi(scenario.CallPrimary({"ZCOUNT", "scores", "0", "0"})), 1);
}

// Returns how many members of "scores" fail. The others must have their score.
int CountLostScores(SalvageScenario& scenario) {
  int lost_count = 0;
  for (int index = 0; index < scenario.kMemberCount; ++index) {
    const std::string reply = scenario.CallPrimary({"ZSCORE", "scores", std::to_string(index)});
    if (reply.contains(kLossError)) {
      ++lost_count;
    } else {
      EXPECT_EQ(reply, fmt::format("\"{}\"", index));
    }
  }
  return lost_count;
}

TEST(SalvageScenario, IncompleteCollectionKeepsItsCountAndItsOtherMembers) {
  SalvageScenario scenario("lost interval");
  for (const uint64_t block_index : {0, 3}) DamageMembers(scenario.nodes().front(), block_index);
  EXPECT_THAT(scenario.Salvage(1).losses, ElementsAre(HasSubstr("some may be missing")));
  scenario.Recover("its retained copy on n0");
  const int lost_count = CountLostScores(scenario);
  EXPECT_THAT(lost_count, testing::AllOf(testing::Gt(0), testing::Lt(scenario.kMemberCount / 5)));
  for (const bool is_restored : {false, true}) {
    if (is_restored) ASSERT_TRUE(scenario.Restore("/salvaged", /*has_explicit_slots=*/true));
    EXPECT_EQ(scenario.CallPrimary({"ZCARD", "scores"}), std::to_string(scenario.kMemberCount));
    EXPECT_THAT(scenario.CallPrimary({"ZRANK", "scores", "1234"}), HasSubstr(kLossError));
    EXPECT_THAT(scenario.CallPrimary({"ZRANGE", "scores", "0", "0"}), HasSubstr(kLossError));
    EXPECT_THAT(scenario.CallPrimary({"ZRANGE", "scores", "-1", "-1"}), HasSubstr(kLossError));
    EXPECT_THAT(scenario.CallPrimary({"ZCOUNT", "scores", "5", "10"}), HasSubstr(kLossError));
    scenario.RunFor(30s);
    EXPECT_EQ(CountLostScores(scenario), lost_count);
  }
  EXPECT_EQ(scenario.CallPrimary({"DEL", "scores"}), "1");
  EXPECT_EQ(scenario.CallPrimary({"ZCARD", "scores"}), "0");
}

void RemoveFiles(SimulatedNode& node, std::string_view suffix) {
  for (const std::string& path : ListFiles(node, suffix)) {
    const size_t separator = path.rfind('/');
    node.disk()
        .FindInode(path.substr(0, separator))
        ->Relink(path.substr(separator + 1), "", node.disk().FindInode(path));
    ASSERT_FALSE(node.disk().Exists(path));
  }
}

TEST(SalvageScenario, CombinesTheKeysOfOneCopyWithTheMembersOfAnother) {
  for (const size_t keyless_index : {0, 1}) {
    // The keys are then uncertain in both copies.
    for (const bool is_segment_unreadable : {false, true}) {
      SalvageScenario scenario("missing files", [](DamageScenario& open) {
        for (int count = 0; count < 2; ++count) {
          open.CallPrimary({"APPEND", "paged", std::string(25'000, 'x')});
        }
        open.RunAdminCommand({"verify", "0"});
      });
      SimulatedNode& other = scenario.nodes()[1 - keyless_index];
      RemoveFiles(scenario.nodes()[keyless_index], ".values");
      RemoveFiles(other, ".range");
      if (is_segment_unreadable) other.FailReads(std::ranges::max(ListFiles(other, ".values")));
      EXPECT_EQ(scenario.Salvage(2).losses.size(), size_t{is_segment_unreadable});
      scenario.Recover("its retained copy on n0");
      if (is_segment_unreadable) scenario.AcceptGuesses();
      scenario.ExpectData();
      EXPECT_EQ(scenario.CallPrimary({"STRLEN", "paged"}), "50000");
    }
  }
}

TEST(SalvageScenario, EarlierCollectionKeepsTheMembersThatANewerCopyHasDropped) {
  std::optional<DiskSnapshot> outdated;
  SalvageScenario scenario("dead collection", [&](DamageScenario& open) {
    open.CreateSortedSet("replaced", 1000);
    open.RunFor(1s);
    outdated = open.nodes()[1].disk().TakeSnapshot();
    open.CallPrimary({"SET", "replaced", "the replacement"});
    // The merges of these runs drop the dead members.
    for (int index = 0; index < 8; ++index) {
      open.CreateSortedSet(fmt::format("later{}", index), 1000);
      open.RunAdminCommand({"verify", "0"});
    }
  });
  scenario.nodes()[1].disk().RestoreSnapshot(outdated.value());
  DamageText(scenario.nodes()[0], ".values", "the replacement");
  EXPECT_THAT(scenario.Salvage(2).losses, ElementsAre(HasSubstr("may have an earlier value")));
  scenario.Recover("its retained copy on n0");
  EXPECT_THAT(scenario.CallPrimary({"GET", "replaced"}), HasSubstr(kLossError));
  scenario.AcceptGuesses();
  EXPECT_EQ(scenario.CallPrimary({"ZCARD", "replaced"}), "1000");
}

TEST(SalvageScenario, AnotherCopyReplacesTheRecordOfALostWrite) {
  for (const size_t damaged_index : {0, 1}) {
    for (const bool has_visible_damage : {false, true}) {
      SalvageScenario scenario(fmt::format("lost write {} {}", damaged_index, has_visible_damage));
      // A record with a valid checksum of its own, as in an unsalted file, but another value.
      SimulatedNode& node = scenario.nodes()[damaged_index];
      const std::string value = scenario.MakeValue(7);
      int replaced_count = 0;
      for (const std::string& path : ListFiles(node, ".values")) {
        const std::string content = node.disk().ReadFile(path).value();
        const size_t value_offset = content.find(value);
        if (value_offset == std::string::npos) continue;
        const size_t end = value_offset + value.size();
        const DirectoryLocation location = LocateDirectory(content).value();
        const uint32_t salt =
            SectionDirectory::Decode(content.substr(location.offset, location.size))->salt;
        size_t begin = value_offset;
        while ((LoadFixed<uint32_t>(&content[begin - sizeof(uint32_t)]) ^ salt) !=
               ComputeShortChecksum(content.substr(begin, end - begin))) {
          ASSERT_GT(begin--, sizeof(uint32_t));
        }
        std::string record = content.substr(begin, end - begin);
        record.back() ^= 1;
        node.FlipBit(path, end - 1, 0);
        const uint32_t difference = LoadFixed<uint32_t>(&content[begin - sizeof(uint32_t)]) ^ salt ^
                                    ComputeShortChecksum(record);
        for (int bit = 0; bit < 32; ++bit) {
          if (difference >> bit & 1)
            node.FlipBit(path, begin - sizeof(uint32_t) + bit / 8, bit % 8);
        }
        // The section's index follows its only record.
        if (has_visible_damage) node.FlipBit(path, end + 8, 0);
        ++replaced_count;
      }
      ASSERT_GT(replaced_count, 0);
      EXPECT_THAT(scenario.Salvage(2).losses, IsEmpty());
      scenario.Recover("its retained copy on n0");
      scenario.ExpectData();
    }
  }
}

TEST(SalvageScenario, AnotherCopyReplacesUnreadableFiles) {
  for (const char* suffix : {".values", ".range", ".log"}) {
    for (const size_t damaged_index : {0, 1}) {
      SalvageScenario scenario(fmt::format("unreadable {} of {}", suffix, damaged_index));
      SimulatedNode& node = scenario.nodes()[damaged_index];
      for (const std::string& path : ListFiles(node, suffix)) node.FailReads(path);
      EXPECT_THAT(scenario.Salvage(2).losses, IsEmpty());
      scenario.Recover("its retained copy on n0");
      scenario.ExpectData();
      scenario.ExpectLoggedChanges();
    }
  }
}

TEST(SalvageScenario, ReportsEachLossOfASingleCopyAndKeepsTheRest) {
  SalvageScenario scenario("one copy");
  SimulatedNode& node = scenario.nodes().front();
  scenario.DamageValue(node, 7);
  DamageMembers(node, 0);
  DamageText(node, ".log", "first logged");
  const SalvageReport report = scenario.Salvage(1);
  EXPECT_THAT(report.losses, testing::UnorderedElementsAre(
                                 HasSubstr("the writes at log addresses"),
                                 testing::MatchesRegex("key \"key7\" in slot .* is lost"),
                                 HasSubstr("the whole index of slots 0-16383")));
  // The members of a key that the gap may have changed are read only for the guesses.
  EXPECT_THAT(report.read_errors,
              testing::UnorderedElementsAre(HasSubstr(".log"), HasSubstr(".values")));
  EXPECT_EQ(report.lost_slots, SlotSet::All());
  scenario.Recover("its retained copy on n0");
  EXPECT_THAT(scenario.CallPrimary({"EXISTS", "first"}), HasSubstr(kLossError));
  scenario.RunAdminCommand({"accept-loss", "0-16383"});
  EXPECT_EQ(scenario.CallPrimary({"EXISTS", "first"}), "0");
  EXPECT_THAT(scenario.CallPrimary({"GET", "second"}), HasSubstr("second logged value"));
  // The gap may have changed it.
  EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKeyName(8)}), HasSubstr(kLossError));
  scenario.AcceptGuesses();
  EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKeyName(8)}),
              HasSubstr(scenario.MakeValue(8)));
  EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKeyName(7)}), HasSubstr(kLossError));
  EXPECT_EQ(scenario.CallPrimary({"SET", scenario.MakeKeyName(7), "new"}), R"("OK")");
  EXPECT_EQ(scenario.CallCopy(scenario.GetPrimaryNode(kShard), kShard, {"DBSIZE"}),
            std::to_string(scenario.kKeyCount + 3));
  const int member_count = std::stoi(scenario.CallPrimary({"ZCARD", "scores"}));
  EXPECT_THAT(member_count, testing::AllOf(testing::Lt(3000), testing::Gt(2700)));
}

TEST(SalvageScenario, UnreadableEndOfTheLogIsALossUnlessAnotherCopyHasIt) {
  for (const size_t copy_count : {1, 2}) {
    SalvageScenario scenario(fmt::format("unreadable end, {} copies", copy_count));
    SimulatedNode& node = scenario.nodes().front();
    for (const std::string& path : ListFiles(node, ".log")) {
      const size_t offset = node.disk().ReadFile(path).value().find("second logged value");
      if (offset != std::string::npos) node.FailReads(path, offset);
    }
    const SalvageReport report = scenario.Salvage(copy_count);
    // StateMonitor allows no log that ends before an applied address.
    if (copy_count == 1) node.machine().SetTurnObserver([] {});
    scenario.Recover("its retained copy on n0");
    if (copy_count == 1) {
      EXPECT_THAT(report.losses, ElementsAre(HasSubstr("the writes after log address")));
      EXPECT_THAT(scenario.CallPrimary({"INCR", "last"}), HasSubstr(kLossError));
    } else {
      EXPECT_THAT(report.losses, IsEmpty());
      scenario.ExpectLoggedChanges();
    }
  }
}

// Bug 362.
TEST(SalvageScenario, KeyThatALogGapMayHaveDeletedFailsEveryQuestionAboutIt) {
  SalvageScenario scenario("uncertain key", {}, [](DamageScenario& open) {
    open.CallPrimary({"SET", "{u}lock", "held", "EX", "100000"});
    open.CallPrimary({"SET", "{u}other", "value"});
    open.RunAdminCommand({"verify", "0"});
    open.CallPrimary({"EVAL", "redis.call('DEL', KEYS[1]); redis.call('SET', KEYS[2], ARGV[1])",
                      "2", "{u}lock", "{u}gap", "deletion in the gap"});
  });
  DamageText(scenario.nodes().front(), ".log", "deletion in the gap");
  scenario.Salvage(1);
  scenario.Recover("its retained copy on n0");
  scenario.RunAdminCommand({"accept-loss", "0-16383"});
  const auto call_shard = [&](const std::vector<std::string>& command) {
    return scenario.CallCopy(scenario.GetPrimaryNode(kShard), kShard, command);
  };
  const std::string slot = std::to_string(ComputeSlot("{u}").value);
  ASSERT_EQ(call_shard({"SET", "{u}known", "1"}), R"("OK")");
  const std::vector<std::vector<std::string>> commands = {
      {"GET", "{u}lock"},
      {"MGET", "{u}known", "{u}lock"},
      {"EXISTS", "{u}lock"},
      {"TYPE", "{u}lock"},
      {"TTL", "{u}lock"},
      {"EXPIRE", "{u}lock", "100"},
      {"PERSIST", "{u}lock"},
      {"SET", "{u}lock", "mine", "NX"},
      {"SET", "{u}lock", "mine", "XX"},
      {"SET", "{u}lock", "mine", "KEEPTTL"},
      {"HSET", "{u}lock", "field", "value"},
      {"SCARD", "{u}lock"},
      {"RENAMENX", "{u}known", "{u}lock"},
      {"OBJECT", "REFCOUNT", "{u}lock"},
      {"EVAL", "return redis.pcall('EXISTS', KEYS[1]) == 1", "1", "{u}lock"},
      {"KEYS", "{u}*"},
      {"SCAN", "0", "COUNT", "1000", "TYPE", "hash"},
      {"DBSIZE"},
      {"CLUSTER", "COUNTKEYSINSLOT", slot},
      {"CLUSTER", "GETKEYSINSLOT", slot, "10"}};
  for (const auto& command : commands) {
    EXPECT_THAT(call_shard(command), HasSubstr(kLossError)) << testing::PrintToString(command);
  }
  EXPECT_THAT(call_shard({"KEYS", "{u}k*"}), HasSubstr("{u}known"));
  EXPECT_THAT(call_shard({"SCAN", "0", "COUNT", "1000", "MATCH", "{u}*", "TYPE", "uncertain"}),
              testing::AllOf(HasSubstr("{u}lock"), testing::Not(HasSubstr("{u}known"))));

  EXPECT_EQ(call_shard({"DEL", "{u}lock"}), "0");
  EXPECT_EQ(call_shard({"SET", "{u}lock", "mine", "NX"}), R"("OK")");
  EXPECT_THAT(call_shard({"CLUSTER", "COUNTKEYSINSLOT", slot}), HasSubstr(kLossError));
  EXPECT_EQ(call_shard({"SET", "{u}other", "new"}), R"("OK")");
  EXPECT_EQ(call_shard({"CLUSTER", "COUNTKEYSINSLOT", slot}), "3");
}

TEST(SalvageScenario, KeepsTheDeadlinesOfFields) {
  constexpr int kFieldCounts[] = {4, 300};
  const auto make_key = [](int field_count) { return fmt::format("cart{}", field_count); };
  const std::string deadline = "3000000000000";
  SalvageScenario scenario(
      "field deadlines",
      [&](DamageScenario& open) {
        for (const int field_count : kFieldCounts) {
          for (int index = 0; index < field_count; ++index) {
            open.CallPrimary({"HSETEX", make_key(field_count), "PXAT", deadline, "FIELDS", "1",
                              std::to_string(index), "1"});
          }
        }
      },
      [&](DamageScenario& open) {
        for (const int field_count : kFieldCounts) {
          open.CallPrimary({"HPERSIST", make_key(field_count), "FIELDS", "1", "0"});
          open.CallPrimary({"HPEXPIRE", make_key(field_count), "3000", "FIELDS", "1", "1"});
        }
      });
  EXPECT_THAT(scenario.Salvage(1).losses, testing::IsEmpty());
  scenario.Recover("its retained copy on n0");
  for (const int field_count : kFieldCounts) {
    const std::string key = make_key(field_count);
    EXPECT_EQ(scenario.CallPrimary({"HLEN", key}), std::to_string(field_count - 1));
    EXPECT_THAT(scenario.CallPrimary({"HPEXPIRETIME", key, "FIELDS", "3", "0", "1", "2"}),
                testing::MatchesRegex(R"(\[-1,? -2,? )" + deadline + "]"));
    EXPECT_EQ(scenario.CallPrimary({"HPEXPIRE", key, "50", "FIELDS", "1", "2"}), "[1]");
    scenario.RunFor(100ms);
    EXPECT_EQ(scenario.CallPrimary({"HLEN", key}), std::to_string(field_count - 2));
  }
}

TEST(SalvageScenario, GuessesHaveNoKeySpacesThatDisagree) {
  SalvageScenario scenario("guessed key spaces", {}, [](DamageScenario& open) {
    for (int index = 0; index < 300; ++index) {
      open.CallPrimary({"HSET", "{g}cart", std::to_string(index), "1"});
    }
    open.CallPrimary({"XADD", "{g}jobs", "1", "job", "1"});
    open.CallPrimary({"XGROUP", "CREATE", "{g}jobs", "workers", "0"});
    open.RunAdminCommand({"verify", "0"});
    constexpr const char* kScript =
        "redis.call('HSET', KEYS[1], 'reserved', ARGV[1]) "
        "redis.call('XREADGROUP', 'GROUP', 'workers', 'first', 'STREAMS', KEYS[2], '>')";
    open.CallPrimary({"EVAL", kScript, "2", "{g}cart", "{g}jobs", "value in the gap"});
    open.CallPrimary({"SET", "{g}padding", std::string(2 * kBlockSize, 'x')});
    open.CallPrimary({"HEXPIRE", "{g}cart", "60", "FIELDS", "1", "reserved"});
    // It changes the pending entry, but not its entry by consumer.
    open.CallPrimary({"XCLAIM", "{g}jobs", "workers", "first", "0", "1"});
  });
  DamageText(scenario.nodes().front(), ".log", "value in the gap");
  scenario.Salvage(1);
  scenario.Recover("its retained copy on n0");
  scenario.AcceptGuesses();
  EXPECT_THAT(scenario.CallPrimary({"XACK", "{g}jobs", "workers", "1"}), HasSubstr(kLossError));
  scenario.RunFor(60s);
  EXPECT_EQ(scenario.CallPrimary({"HLEN", "{g}cart"}), "300");
  EXPECT_EQ(scenario.CallPrimary({"HSET", "{g}cart", "new", "1"}), "1");
  scenario.RunAdminCommand({"verify", "0"});
}

TEST(SalvageScenario, FindsTheRecordsOfAFileWithoutADirectory) {
  SalvageScenario scenario("no directory");
  DamageDirectories(scenario.nodes().front(), ".values");
  EXPECT_THAT(scenario.Salvage(1).losses, ElementsAre(HasSubstr("the whole index of slots")));
  scenario.Recover("its retained copy on n0");
  EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKeyName(0)}), HasSubstr(kLossError));
  scenario.AcceptGuesses();
  scenario.ExpectData();
  scenario.ExpectLoggedChanges();
}

TEST(SalvageScenario, KeepsTheCurrentRecordsBeforeALongerLostWrite) {
  SalvageScenario scenario("long lost write");
  const auto find_segment = [&](SimulatedNode& node) {
    for (const std::string& path : ListFiles(node, ".values")) {
      const std::string content = node.disk().ReadFile(path).value();
      if (content.contains(scenario.MakeValue(0))) return std::pair(path, content);
    }
    std::abort();
  };
  // Another copy's segment has the same records, but another salt.
  const auto [path, content] = find_segment(scenario.nodes()[0]);
  const std::string foreign_content = find_segment(scenario.nodes()[1]).second;
  ASSERT_EQ(content.size(), foreign_content.size());
  std::vector<size_t> value_ends;
  for (int index = 0; index < scenario.kKeyCount; ++index) {
    const std::string value = scenario.MakeValue(index);
    if (content.contains(value)) value_ends.push_back(content.find(value) + value.size());
  }
  std::ranges::sort(value_ends);
  const size_t current_count = value_ends.size() / 3;
  for (size_t offset = value_ends.at(current_count - 1); offset < content.size(); ++offset) {
    for (int bit = 0; bit < 8; ++bit) {
      if ((content[offset] ^ foreign_content[offset]) >> bit & 1)
        scenario.nodes()[0].FlipBit(path, offset, bit);
    }
  }
  scenario.Salvage(1);
  scenario.Recover("its retained copy on n0");
  scenario.AcceptGuesses();
  // The log has three keys, and the key of the sorted set may be in either part.
  const size_t string_count = scenario.kKeyCount - value_ends.size() + current_count + 3;
  EXPECT_THAT(std::stoul(scenario.CallCopy(scenario.GetPrimaryNode(kShard), kShard, {"DBSIZE"})),
              testing::AnyOf(string_count, string_count + 1));
}

TEST(SalvageScenario, FlippedBitInAFooterOrADirectoryLosesNothing) {
  // The magic number, version, size and checksum in the footer, and the start of the last block.
  for (const uint64_t distance : {1, 12, 13, 16, 24, 4096}) {
    SalvageScenario scenario(fmt::format("flipped bit {} bytes before the end", distance));
    SimulatedNode& node = scenario.nodes().front();
    for (const char* suffix : {".values", ".range"}) {
      for (const std::string& path : ListFiles(node, suffix)) {
        node.FlipBit(path, node.disk().GetUsedBytes(path) - distance, 0);
      }
    }
    ASSERT_THAT(scenario.Salvage(1).losses, IsEmpty());
    scenario.Recover("its retained copy on n0");
    scenario.ExpectData();
    scenario.ExpectLoggedChanges();
  }
}

TEST(SalvageScenario, RejectsADirectoryWithTwoFlippedBitsAndFindsItsRecords) {
  SalvageScenario scenario("two flipped bits");
  SimulatedNode& node = scenario.nodes().front();
  for (const std::string& path : ListFiles(node, ".values")) {
    const std::string content = node.disk().ReadFile(path).value();
    // Damages the directory and its duplicate.
    const std::string prefix = content.substr(content.size() - kBlockSize, 16);
    for (size_t offset = 0; (offset = content.find(prefix, offset + 1)) != std::string::npos;) {
      node.FlipBit(path, offset + 2, 0);
      node.FlipBit(path, offset + 5, 0);
    }
  }
  EXPECT_THAT(scenario.Salvage(1).losses, ElementsAre(HasSubstr("the whole index of slots")));
  scenario.Recover("its retained copy on n0");
  EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKeyName(0)}), HasSubstr(kLossError));
  scenario.AcceptGuesses();
  scenario.ExpectData();
  scenario.ExpectLoggedChanges();
}

// Closes the copy as damaged, but leaves the duplicate of its manifest to a salvage.
void DamageManifest(SimulatedNode& node) {
  // The checksum and the content. Either would identify the duplicate.
  for (const uint64_t offset : {8, 30}) node.FlipBit(ListFiles(node, "/manifest").at(0), offset, 0);
}

TEST(SalvageScenario, RecoverShardUsesADamagedCopyAndKeepsTheOthers) {
  SalvageScenario scenario("three damaged copies");
  for (SimulatedNode& node : scenario.nodes()) {
    DamageManifest(node);
    scenario.DamageValue(node, 7);
  }
  scenario.Recover("its damaged copy on");
  scenario.ExpectData(/*lost_index=*/7);
  EXPECT_THAT(scenario.CallPrimary({"GET", scenario.MakeKeyName(7)}), HasSubstr(kLossError));
  scenario.ExpectLoggedChanges();
  scenario.RunFor(5min);
  for (SimulatedNode& node : scenario.nodes()) EXPECT_EQ(CountDirectories(node, ".damaged"), 1);
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("copy_damaged"));
}

TEST(SalvageScenario, SlotsThatOtherDamagedCopiesCanCompleteTakeNoWritesUntilTheRestore) {
  SalvageScenario scenario("merge after recover-shard");
  for (int index = 0; index < 3; ++index) scenario.DamageValue(scenario.nodes()[index], index + 10);
  scenario.SalvageIntoClientBackup(3);
  for (SimulatedNode& node : scenario.nodes()) DamageManifest(node);
  scenario.Recover("the slots with unreadable data fail");
  int refused_count = 0;
  for (int index = 10; index < 13; ++index) {
    const std::string neighbor = fmt::format("{{{}}}:new", scenario.MakeKeyName(index));
    refused_count += scenario.CallPrimary({"INCR", neighbor}).contains(kLossError);
  }
  EXPECT_EQ(refused_count, 1);
  ASSERT_EQ(scenario.CallPrimary({"INCR", "last"}), "2");
  RestoreReport report;
  ASSERT_TRUE(scenario.Restore("/salvaged", /*has_explicit_slots=*/false, &report));
  EXPECT_EQ(report.serving_slots.size(), kSlotCount - 1);
  EXPECT_EQ(scenario.CallPrimary({"INCR", "last"}), "3");
  scenario.ExpectData();
  EXPECT_FALSE(scenario.Restore("/salvaged", /*has_explicit_slots=*/false));
}

TEST(SalvageScenario, ShardTakesNoWritesUntilALaterDamagedCopyIsRestored) {
  std::optional<DiskSnapshot> outdated;
  SalvageScenario scenario("later damaged copy", [&](DamageScenario& open) {
    outdated = open.nodes()[2].disk().TakeSnapshot();
  });
  scenario.SalvageIntoClientBackup(1);
  DamageManifest(scenario.nodes()[0]);
  scenario.nodes()[1].disk().Wipe();
  scenario.nodes()[2].disk().RestoreSnapshot(outdated.value());
  scenario.Recover("so all slots fail");
  EXPECT_THAT(scenario.CallPrimary({"INCR", "last"}), HasSubstr(kLossError));
  ASSERT_TRUE(scenario.Restore("/salvaged", /*has_explicit_slots=*/false));
  EXPECT_EQ(scenario.CallPrimary({"INCR", "last"}), "2");
  scenario.ExpectData();
  scenario.ExpectLoggedChanges();
}

// Gives keys of every kind an earlier and a current state, in different files.
void WriteTwoVersions(DamageScenario& open, bool is_salted) {
  for (SimulatedNode& node : open.nodes()) {
    node.FindCopy(kShard)->store.context().files.set_writes_salted_files(is_salted);
  }
  for (const std::string version : {"earlier", "current"}) {
    std::vector<std::string> large_hash = {"HSET", "{a}large"};
    for (int index = 0; index < 400; ++index) {
      large_hash.insert(large_hash.end(), {std::to_string(index), version + std::string(40, '.')});
    }
    open.CallPrimary(large_hash);
    open.CallPrimary({"HSET", "{a}small", "field", version});
    open.CallPrimary({"MSET", "{a}string", version, "{a}removed", version});
    open.CallPrimary({"SET", "first", version});
    for (const char* offset : {"0", "30000"})
      open.CallPrimary({"SETRANGE", "{a}paged", offset, version});
    if (version == "current") {
      open.CallPrimary({"DEL", "{a}removed"});
      open.CallPrimary({"HDEL", "{a}large", "5"});
    }
    open.RunAdminCommand({"verify", "0"});
  }
}

void DamageRandomFile(SimulatedNode& node, SeededRandom& random) {
  const std::vector<std::string> paths = ListFiles(node, random.DrawOneOf({".values", ".range"}));
  if (paths.empty()) return;
  const std::string& path = paths[random.DrawBelow(paths.size())];
  const std::string content = node.disk().ReadFile(path).value();
  // Most of a small file is padding.
  const uint64_t offset = random.DrawBool(0.5) && content.contains("current")
                              ? content.find("current")
                              : random.DrawBelow(content.size());
  if (random.DrawBool(0.15)) {
    RemoveFiles(node, path);
  } else if (random.DrawBool(0.3)) {
    node.FailReads(path, offset, random.DrawBool(0.5) ? offset + 1 : UINT64_MAX);
  } else {
    for (const int bit : {0, 1}) node.FlipBit(path, offset, bit);
  }
}

TEST(SalvageScenario, EveryKeyIsCurrentOrAnErrorAfterRandomDamage) {
  std::vector<std::vector<std::string>> reads = {{"GET", "{a}string"},
                                                 {"GET", "{a}removed"},
                                                 {"GET", "{a}paged"},
                                                 {"HGETALL", "{a}small"},
                                                 {"HLEN", "{a}small"},
                                                 {"HLEN", "{a}large"},
                                                 {"HGET", "{a}large", "5"},
                                                 {"GET", "first"},
                                                 {"GET", "deleted"},
                                                 {"EXISTS", "deleted"},
                                                 {"TYPE", "{a}removed"},
                                                 {"ZCARD", "scores"},
                                                 {"ZRANGE", "scores", "0", "-1"},
                                                 {"ZSCORE", "scores", "removed"}};
  for (int index = 0; index < 400; index += 20) {
    reads.push_back({"HGET", "{a}large", std::to_string(index)});
    reads.push_back({"GET", DamageScenario::MakeKeyName(index)});
  }
  const auto read_all = [&](SalvageScenario& scenario) {
    std::vector<std::string> replies;
    replies.reserve(reads.size());
    for (const auto& command : reads) replies.push_back(scenario.CallPrimary(command));
    return replies;
  };
  std::vector<std::string> expected;
  size_t error_count = 0;
  constexpr int kRunCount = 24;
  for (int run = 0; run <= kRunCount; ++run) {
    SalvageScenario scenario(fmt::format("random damage {}", run), [&](DamageScenario& open) {
      WriteTwoVersions(open, /*is_salted=*/run % 2 == 0);
    });
    const size_t copy_count = 1 + run / 2 % 2;
    for (size_t index = 0; index < copy_count && run > 0; ++index) {
      SimulatedNode& node = scenario.nodes()[index];
      for (int count = 0; count < 3; ++count) DamageRandomFile(node, scenario.random());
      if (scenario.random().DrawBool(0.2)) DamageText(node, ".log", "first logged");
    }
    const SalvageReport report = scenario.Salvage(copy_count);
    scenario.Recover("its retained copy on n0");
    if (run == 0) expected = read_all(scenario);
    for (const bool is_accepted : {false, true}) {
      if (is_accepted) scenario.RunAdminCommand({"accept-loss", "0-16383"});
      const std::vector<std::string> replies = read_all(scenario);
      for (size_t index = 0; index < reads.size(); ++index) {
        const std::string& key = reads[index][1];
        if (replies[index].contains(kLossError)) {
          EXPECT_FALSE(report.losses.empty()) << key;
          error_count += !is_accepted;
        } else if (!is_accepted || !report.lost_slots.Contains(ComputeSlot(key)) ||
                   scenario.CallPrimary({"EXISTS", key}) != "0") {
          EXPECT_EQ(replies[index], expected[index])
              << "run " << run << ", " << reads[index][0] << " " << key;
        }
      }
    }
  }
  EXPECT_THAT(error_count,
              testing::AllOf(testing::Gt(0), testing::Lt(kRunCount * reads.size() * 3 / 4)));
}

}  // namespace
}  // namespace pinkv
