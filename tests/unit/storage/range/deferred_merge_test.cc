// What a merge that waits for a lease charges to that lease.
#include <gtest/gtest.h>

#include "unit/storage/range/range_harness.h"

namespace pinkv {
namespace {

TEST(DeferredMergeTest, OverwritesDuringTheDeferralAreChargedUntilTheDeferralEnds) {
  constexpr CollectionKey kLeaderboard{SlotId{7}, CollectionId{1}};
  constexpr int kRunCount = range::kTargetRunCount + 1;
  constexpr int kMembersPerRun = 250'000 / kRunCount;
  Simulation simulation(1);
  RangeHarness harness(simulation, "node", 256 * kMiB);
  const auto write_run = [&](int run_index) {
    for (int index = 0; index < kMembersPerRun; ++index) {
      const int score = index * 2 * kRunCount + run_index;
      harness.ApplyScore(kLeaderboard, fmt::format("member:{:08}", score), std::nullopt, score);
    }
    return harness.TakeCheckpoint();
  };
  FileSet leased_files;
  for (int index = 0; index < kRunCount; ++index) leased_files = write_run(index);
  for (const FileSetEntry& entry : leased_files) entry.file->data_file()->set_leased(true);
  harness.Reopen(leased_files);
  const auto sum_deferred_bytes = [&] {
    simulation.RunFor(2s);
    uint64_t byte_count = 0;
    for (const FileSetEntry& entry : leased_files) {
      byte_count += entry.file->data_file()->deferred_bytes();
    }
    return byte_count;
  };
  const uint64_t run_bytes = harness.index->GetStatistics().disk_bytes / kRunCount;
  EXPECT_EQ(sum_deferred_bytes(), 0);
  write_run(kRunCount);
  EXPECT_LT(sum_deferred_bytes(), run_bytes / 10) << "new members are no garbage";
  for (int index = 0; index < kMembersPerRun; ++index) {
    const int score = index * 2 * kRunCount;
    harness.ApplyScore(kLeaderboard, fmt::format("member:{:08}", score), score, score + 0.5);
  }
  harness.TakeCheckpoint();
  EXPECT_GT(sum_deferred_bytes(), run_bytes / 2);

  for (const FileSetEntry& entry : leased_files) entry.file->data_file()->EndDeferral();
  EXPECT_EQ(sum_deferred_bytes(), 0);
  harness.WaitUntilIdle();
  EXPECT_LE(harness.index->GetStatistics().run_count, range::kTargetRunCount);
}

}  // namespace
}  // namespace pinkv
