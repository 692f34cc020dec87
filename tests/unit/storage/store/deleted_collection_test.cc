// The runs of a deleted collection may be inconsistent, so no merge may take it for live.
#include <gtest/gtest.h>

#include "storage/range/merge_policy.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

// Adds or removes the fields 0 to `field_count` - 1.
void WriteFields(StoreFixture& fixture, const std::string& name, int field_count, bool is_removal) {
  KeyTransaction transaction(fixture.store(), name);
  fixture.RunOrDie(transaction->Begin());
  std::optional<KeyInfo> info = transaction->Find(transaction.key);
  if (!info) {
    info = {.type = ValueType::kHash, .collection = transaction->CreateCollection()};
    transaction->Put(transaction.key, *info, {});
    transaction->WriteField(info->collection, "permanent", /*existed=*/false, "value");
  }
  for (int index = 0; index < field_count; ++index) {
    transaction->WriteField(info->collection, std::to_string(index), /*existed=*/is_removal,
                            is_removal ? std::nullopt : std::optional<std::string_view>("value"));
  }
  fixture.RunOrDie(fixture.WaitUntilApplied(Unwrap(transaction->Commit()).required_address));
}

TEST(DeletedCollectionTest, CheckpointWithPendingMergeOpensWhileKeysLoadSlowly) {
  StoreOptions options = MakeTestStoreOptions();
  options.memory_budget_bytes = 256 * kMiB;
  StoreFixture fixture(1, options);
  WriteKeys(fixture, "string:", 20'000, std::string(500, 'v'));
  const auto add_run = [&](size_t index) {
    WriteFields(fixture, fmt::format("filler:{}", index), 2000, /*is_removal=*/false);
    fixture.TakeCheckpoint();
  };
  const std::string deleted_key = "{3560}deleted";  // In slot 0, where a merge begins.
  fixture.TakeCheckpoint();
  WriteFields(fixture, deleted_key, 20, /*is_removal=*/false);
  add_run(0);
  WriteFields(fixture, deleted_key, 20, /*is_removal=*/true);
  fixture.TakeCheckpoint();
  WriteFields(fixture, deleted_key, 20, /*is_removal=*/false);
  add_run(1);
  fixture.RunOrDie(DeleteKey(fixture.store(), deleted_key));
  // The liveness scan drops the run that holds only the removals.
  fixture.simulation().RunFor(12s);
  for (size_t index = 2; index <= range::kTargetRunCount; ++index) add_run(index);

  fixture.LosePower();
  const Status status = fixture.Run(fixture.Open());
  ASSERT_TRUE(status) << status.error().message;
  fixture.BecomeSolePrimary();
  fixture.simulation().RunFor(12s);
  EXPECT_FALSE(fixture.store().failure());
  EXPECT_EQ(fixture.RunOrDie(ReadKey(fixture.store(), deleted_key)), std::nullopt);
  EXPECT_EQ(fixture.RunOrDie(ReadKey(fixture.store(), "filler:0")).value().fields.size(), 2001);
}

}  // namespace
}  // namespace pinkv
