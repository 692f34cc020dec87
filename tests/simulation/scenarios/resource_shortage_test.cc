// Failures that reach all voters of a shard at once, and say nothing about their files.
#include <gtest/gtest.h>

#include <cerrno>

#include "runtime/posix/posix.h"
#include "simulation/scenarios/damage_scenario.h"

namespace pinkv {
namespace {

TEST(ResourceShortageScenario, CopyIsReopenedAndNeverRebuilt) {
  for (const int error_number : {EMFILE, ENFILE, ENOMEM, ECANCELED}) {
    DamageScenario scenario(fmt::format("errno {}", error_number));
    SimulatedNode& node = scenario.FindReplicaNode();
    const CopyId copy = node.FindCopy(kShard)->id;
    for (int count = 0; count < 20; ++count) {
      node.FindCopy(kShard)->store.context().report_failure(
          MakeFileError(error_number, "open", "leases.tmp").error());
      scenario.RunFor(11s);
      ASSERT_EQ(node.FindCopy(kShard)->id, copy);
    }
    scenario.HealAndCheckData();
  }
}

TEST(UnreadableFileScenario, OnlyOneOfTheVotersThatFailInStepIsRebuilt) {
  DamageScenario scenario("every voter is unreadable", {.node_count = 3});
  const std::vector<SimulatedNode*> voters = scenario.ListVoterNodes();
  for (SimulatedNode* voter : voters) {
    for (const std::string& path : ListFiles(*voter, "/manifest")) voter->FailReads(path);
    voter->FindCopy(kShard)->store.context().report_failure({ErrorCode::kIo, "injected"});
  }
  scenario.RunFor(5min);
  size_t damaged_count = 0;
  for (SimulatedNode* voter : voters) damaged_count += CountDirectories(*voter, ".damaged");
  EXPECT_EQ(damaged_count, 1);
}

}  // namespace
}  // namespace pinkv
