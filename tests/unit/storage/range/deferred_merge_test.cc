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

// Each replaced value comes with a new field of one byte.
TEST(DeferredMergeTest, SmallNewMembersDoNotHideReplacedOnes) {
  constexpr CollectionKey kHash{SlotId{7}, CollectionId{1}};
  constexpr int kRunCount = range::kTargetRunCount + 1;
  constexpr int kFieldsPerRun = 8000 / kRunCount;
  const std::string value(2000, 'v');
  for (const bool renames_fields : {false, true}) {
    Simulation simulation(1);
    RangeHarness harness(simulation, "node", 256 * kMiB);
    harness.live_collections.insert(kHash);
    const auto write_field = [&](std::string_view prefix, int index, bool existed,
                                 std::optional<std::string_view> new_value) {
      harness.index->Apply(FieldRecord{kHash.slot, kHash.id, fmt::format("{}{}", prefix, index),
                                       existed, new_value});
      harness.WaitWhileOverloaded();
    };
    FileSet leased_files;
    for (int index = 0; index < kRunCount * kFieldsPerRun; ++index) {
      write_field("cart", index, /*existed=*/false, value);
      if ((index + 1) % kFieldsPerRun == 0) leased_files = harness.TakeCheckpoint();
    }
    for (const FileSetEntry& entry : leased_files) entry.file->data_file()->set_leased(true);
    harness.Reopen(leased_files);
    simulation.RunFor(2s);

    for (int index = 0; index < kFieldsPerRun; ++index) {
      if (renames_fields) write_field("cart", index, /*existed=*/true, std::nullopt);
      write_field(renames_fields ? "order" : "cart", index, /*existed=*/!renames_fields, value);
      write_field("visit", index, /*existed=*/false, "1");
    }
    harness.TakeCheckpoint();
    simulation.RunFor(2s);
    uint64_t deferred_bytes = 0;
    for (const FileSetEntry& entry : leased_files) {
      deferred_bytes += entry.file->data_file()->deferred_bytes();
    }
    const auto replaced_bytes = static_cast<double>(kFieldsPerRun * value.size());
    EXPECT_NEAR(static_cast<double>(deferred_bytes), replaced_bytes, replaced_bytes / 10)
        << "renames_fields=" << renames_fields;
  }
}

}  // namespace
}  // namespace pinkv
