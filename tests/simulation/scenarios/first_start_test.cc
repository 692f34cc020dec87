// Damage in a range run at the first start after an upgrade: without a salt, and without a tag.
#include <gmock/gmock.h>

#include "simulation/scenarios/damage_scenario.h"

namespace pinkv {
namespace {

constexpr int kFieldCount = 150;

// Three stopped copies with one hash, in a checkpoint as version 0.3 writes it.
class FirstStartScenario : public Scenario {
 public:
  explicit FirstStartScenario(std::string_view name, bool has_older_run = false)
      : Scenario(name, {.node_count = 3, .shard_count = 1}) {
    for (SimulatedNode& node : nodes()) {
      node.FindCopy(kShard)->store.context().files.set_writes_salted_files(false);
    }
    if (has_older_run) WriteOlderRun();
    std::vector<std::string> command = {"HSET", "hash"};
    for (int index = 0; index < kFieldCount; ++index) {
      command.insert(command.end(), {std::to_string(index), fmt::format("<value {:020}>", index)});
    }
    CallPrimary(command);
    content_ = CallPrimary({"HGETALL", "hash"});
    RunAdminCommand({"verify", "0"});
    for (SimulatedNode& node : nodes()) {
      Store& store = node.FindCopy(kShard)->store;
      const SectionFile& file = *store.leases().current_checkpoint().files.back().file;
      paths_.push_back(file.data_file()->path());
      index_offset_ = file.sections().begin()->tag;
    }
    for (SimulatedNode& node : nodes()) node.Crash();
    for (size_t index = 0; index < paths_.size(); ++index) {
      ClearCheckpointTags(simulation(), nodes()[index], paths_[index]);
    }
  }

  // Damages the value that has `later_value_count` others between it and the index.
  void DamageValue(size_t node_index, size_t later_value_count) {
    const std::string content = nodes()[node_index].disk().ReadFile(paths_[node_index]).value();
    size_t offset = index_offset_;
    for (size_t count = 0; count <= later_value_count; ++count) {
      offset = content.rfind("<value", offset - 1);
    }
    DamageBytes(node_index, offset);
  }

  void DamageIndex(size_t node_index) { DamageBytes(node_index, index_offset_ + 20); }

  void DamageSectorBeforeIndex(size_t node_index) {
    for (size_t offset = index_offset_ - 512; offset < index_offset_; offset += 4) {
      DamageBytes(node_index, offset);
    }
  }

  void ExpectRepair(size_t expected_closed_count) {
    for (SimulatedNode& node : nodes()) node.Start();
    RunFor(1s);
    WaitUntil("the shard is healthy", [&] { return IsHealthy(); });
    size_t closed_count = 0;
    for (size_t index = 0; index < paths_.size(); ++index) {
      const std::string& directory =
          nodes()[index].FindCopy(kShard)->store.context().files.directory();
      closed_count += !paths_[index].starts_with(directory);
    }
    EXPECT_EQ(closed_count, expected_closed_count);
    RunAdminCommand({"verify", "0"});
    EXPECT_EQ(CallPrimary({"HGETALL", "hash"}), content_);
    HealAndCheckConvergence();
  }

 private:
  // The next run then has insertions, new values and removals.
  void WriteOlderRun() {
    std::vector<std::string> command = {"HSET", "hash"};
    for (int index = 0; index < 20'000; index += 2) {
      command.insert(command.end(), {std::to_string(index), "older"});
    }
    CallPrimary(command);
    RunAdminCommand({"verify", "0"});
    for (int index = 1000; index < 1100; index += 2) {
      CallPrimary({"HDEL", "hash", std::to_string(index)});
    }
  }

  void DamageBytes(size_t node_index, size_t offset) {
    for (size_t distance = 0; distance < 4; ++distance) {
      nodes()[node_index].FlipBit(paths_[node_index], offset + distance, 0);
    }
  }

  std::string content_;
  std::vector<std::string> paths_;  // Of the run, by node.
  uint64_t index_offset_ = 0;
};

TEST(FirstStartScenario, WrongBytesBeforeARangeIndexCloseNoCopy) {
  FirstStartScenario scenario("two copies");
  for (const size_t node_index : {0, 1}) scenario.DamageValue(node_index, 0);
  scenario.ExpectRepair(/*expected_closed_count=*/0);
}

TEST(FirstStartScenario, DamagedCopiesDoNotWaitForEachOtherIfAThirdAnswers) {
  FirstStartScenario scenario("mutual wait");
  for (const size_t node_index : {0, 1}) scenario.DamageValue(node_index, 0);
  for (SimulatedNode& node : scenario.nodes()) node.Start();
  scenario.RunFor(5s);
  for (SimulatedNode& node : scenario.nodes()) EXPECT_NE(node.FindCopy(kShard), nullptr);
  scenario.ExpectRepair(/*expected_closed_count=*/0);
}

TEST(FirstStartScenario, ShardStartsWithWrongBytesBeforeARangeIndexOnEveryCopy) {
  FirstStartScenario scenario("three copies");
  for (const size_t node_index : {0, 1, 2}) scenario.DamageValue(node_index, node_index);
  scenario.ExpectRepair(/*expected_closed_count=*/1);
}

TEST(FirstStartScenario, WrongBytesInARangeIndexCloseNoCopy) {
  FirstStartScenario scenario("three indexes");
  for (const size_t node_index : {0, 1, 2}) scenario.DamageIndex(node_index);
  scenario.ExpectRepair(/*expected_closed_count=*/0);
}

TEST(FirstStartScenario, DamagedEntriesOfANewerRunCloseNoCopy) {
  FirstStartScenario scenario("newer run", /*has_older_run=*/true);
  for (const size_t node_index : {0, 1}) scenario.DamageSectorBeforeIndex(node_index);
  scenario.ExpectRepair(/*expected_closed_count=*/0);
}

TEST(FirstStartScenario, AnswerWithoutTheDamagedEntryDoesNotEndTheWait) {
  FirstStartScenario scenario("late copy");
  scenario.nodes()[1].Start();
  scenario.RunFor(500ms);
  for (const size_t node_index : {0, 1}) scenario.DamageValue(node_index, 0);
  scenario.nodes()[0].Start();
  scenario.RunFor(5s);
  scenario.ExpectRepair(/*expected_closed_count=*/0);
}

}  // namespace
}  // namespace pinkv
