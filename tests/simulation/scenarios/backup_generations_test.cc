// Which earlier backups stay, in a directory and at a URL.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"
#include "simulation/workload/archive_client.h"
#include "simulation/workload/backup_workload.h"
#include "tools/backup/backup.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {
namespace {

using testing::ElementsAre;

// The parameter is true for a URL. One generation is kept, and backups are numbered from 1.
class BackupGenerationsScenario : public testing::TestWithParam<bool> {
 protected:
  std::string MakeKey(int index) { return scenario_.MakeKey(std::to_string(index)); }

  // The keys that stay keep every file alive.
  void WriteKeys(int count, uint64_t value_bytes = 200, int stride = 1) {
    for (int index = 0; index < count; index += stride) {
      scenario_.CallPrimary({"SET", MakeKey(index), MakeRandomBytes(index + 1, value_bytes)});
    }
  }

  void DeleteKeys(int first_index, int end_index, int stride = 1) {
    std::vector<std::string> command = {"DEL"};
    for (int index = first_index; index < end_index; index += stride)
      command.push_back(MakeKey(index));
    scenario_.CallPrimary(command);
  }

  void RunBackups(int count) {
    for (int index = 0; index < count; ++index) {
      BackupProgress progress;
      const Status status = scenario_.simulation().RunTask(
          scenario_.client_machine(), GetParam() ? client_.CreateBackup(progress, 1)
                                                 : CreateBackup(access_, "/backup", progress, 1));
      ASSERT_TRUE(status) << status.error().message;
      scenario_.RunFor(5s);
    }
  }

  // Without the current backup.
  std::vector<uint64_t> ListKeptNumbers() {
    std::vector<uint64_t> numbers;
    if (GetParam()) {
      const archive::Catalog catalog = client_.LoadCatalog().value();
      for (const auto& [sequence, backup] : catalog.backups) numbers.push_back(sequence);
      numbers.pop_back();
      return numbers;
    }
    Runtime& runtime = scenario_.client_machine();
    const auto generations = scenario_.simulation().RunTask(scenario_.client_machine(),
                                                            ListGenerations(runtime, "/backup"));
    for (const BackupGeneration& generation : generations.value())
      numbers.push_back(generation.number);
    return numbers;
  }

  Scenario scenario_{"backup generations", {.node_count = 3, .shard_count = 1}};

 private:
  ArchiveClient client_{scenario_};
  const ClusterAccess access_ = MakeClusterAccess(scenario_);
};

TEST_P(BackupGenerationsScenario, BackupOfDeletedKeysDoesNotDisplaceTheOneBeforeIt) {
  WriteKeys(1000);
  RunBackups(2);
  DeleteKeys(0, 1000);
  RunBackups(4);
  EXPECT_THAT(ListKeptNumbers(), ElementsAre(2, 5));
}

TEST_P(BackupGenerationsScenario, DeletingAFewLargeValuesIsAShrink) {
  WriteKeys(400, /*value_bytes=*/10);
  WriteKeys(400, 16 * kKiB, /*stride=*/10);
  RunBackups(2);
  DeleteKeys(0, 400, /*stride=*/10);
  RunBackups(4);
  EXPECT_THAT(ListKeptNumbers(), ElementsAre(2, 5));
}

TEST_P(BackupGenerationsScenario, DeletingALargeCollectionIsAShrink) {
  WriteKeys(10);
  scenario_.CreateSortedSet(MakeKey(10), 10'000);
  RunBackups(2);
  DeleteKeys(10, 11);
  RunBackups(4);
  EXPECT_THAT(ListKeptNumbers(), ElementsAre(2, 5));
}

TEST_P(BackupGenerationsScenario, EachShrinkKeepsTheBackupBeforeIt) {
  WriteKeys(1000);
  RunBackups(1);
  DeleteKeys(300, 1000);
  RunBackups(3);
  DeleteKeys(0, 300);
  WriteKeys(10);
  RunBackups(3);
  DeleteKeys(0, 10);
  RunBackups(3);
  EXPECT_THAT(ListKeptNumbers(), ElementsAre(1, 4, 7, 9));
}

TEST_P(BackupGenerationsScenario, BackupBeforeAShrinkStaysUntilItsKeysHaveReturned) {
  WriteKeys(500);
  RunBackups(2);
  DeleteKeys(0, 500);
  RunBackups(1);
  for (int index = 1000; index < 1600; ++index) {
    scenario_.CallPrimary({"SET", MakeKey(index), MakeRandomBytes(index, 200)});
  }
  RunBackups(4);
  EXPECT_THAT(ListKeptNumbers(), ElementsAre(2, 6));
  WriteKeys(500);
  RunBackups(1);
  EXPECT_THAT(ListKeptNumbers(), ElementsAre(7));
}

// Bug 420, an expected failure of tests/known_bugs.
TEST_P(BackupGenerationsScenario, DISABLED_BackupBeforeAShrinkOutlivesKeysWithTheSameNames) {
  WriteKeys(500);
  RunBackups(1);
  DeleteKeys(0, 500);
  RunBackups(1);
  WriteKeys(500, /*value_bytes=*/190);
  RunBackups(3);
  EXPECT_THAT(ListKeptNumbers(), ElementsAre(1, 4)) << "the backup before the deletion is gone";
}

TEST_P(BackupGenerationsScenario, TurnoverOfKeysWithoutAShrinkKeepsNoFurtherBackup) {
  for (int round = 0; round < 4; ++round) {
    for (int index = 100 * round; index < 100 * (round + 1); ++index) {
      scenario_.CallPrimary({"SET", MakeKey(index), "value"});
    }
    if (round > 0) DeleteKeys(100 * (round - 1), 100 * round);
    RunBackups(1);
  }
  EXPECT_THAT(ListKeptNumbers(), ElementsAre(3));
}

TEST_P(BackupGenerationsScenario, SteadyDataKeepsOnlyTheRequestedGeneration) {
  for (int round = 0; round < 4; ++round) {
    WriteKeys(500);
    RunBackups(1);
  }
  EXPECT_THAT(ListKeptNumbers(), ElementsAre(3));
}

INSTANTIATE_TEST_SUITE_P(Destinations, BackupGenerationsScenario, testing::Bool(),
                         [](const auto& info) { return info.param ? "Url" : "Directory"; });

}  // namespace
}  // namespace pinkv
