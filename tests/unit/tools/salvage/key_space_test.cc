// A salvage keeps every key space of a collection, whatever its type.
#include <gmock/gmock.h>

#include "tools/salvage/salvage.h"
#include "unit/storage/store/collection_model.h"
#include "unit/storage/store/store_fixture.h"

namespace pinkv {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class KeySpaceSalvageTest : public testing::TestWithParam<ValueType>, public StoreFixture {
 protected:
  KeySpaceSalvageTest() { EnableFormatLevel5(); }

  void WriteAndApply(CollectionModel& model, int count) {
    RunOrDie(model.WriteRandomChanges(store(), count));
    RunOrDie(WaitUntilApplied(store().GetPendingEnd()));
  }

  // Replaces the store by the result.
  SalvageReport Salvage() {
    Close();
    const SalvageInput input{machine(),
                             scheduler_,
                             {.hash_seed = options().hash_seed},
                             ShardId{0},
                             {options().directory}};
    options().directory = "/data/salvaged";
    const SalvageReport report = RunOrDie(SalvageIntoCopy(input, options().directory, Epoch{9}));
    RunOrDie(Open());
    return report;
  }

 private:
  BackgroundScheduler scheduler_;
};

TEST_P(KeySpaceSalvageTest, MergesTheRunsAndTheLog) {
  CollectionModel model("collection", GetParam());
  for (int round = 0; round < 3; ++round) {
    WriteAndApply(model, 100);
    TakeCheckpoint();
  }
  WriteAndApply(model, 20);
  EXPECT_THAT(Salvage().losses, IsEmpty());
  RunOrDie(model.CheckContent(store()));
}

TEST_P(KeySpaceSalvageTest, DestroyedEntryIsAnErrorAndKeepsTheCounts) {
  CollectionModel model("collection", GetParam());
  WriteAndApply(model, 100);
  TakeCheckpoint();
  for (const FileSetEntry& entry : store().leases().current_checkpoint().files) {
    if (entry.file->data_file()->kind() != FileKind::kRangeRun) continue;
    const Section section = *entry.file->sections().begin();
    // This byte of the only section is in a key space above 1.
    machine().disk().FlipBit(entry.file->data_file()->path(), section.offset + section.tag / 2, 0);
  }
  EXPECT_THAT(Salvage().losses, SizeIs(1));
  const Status status = SimulatedStore::Run(model.CheckContent(store()));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kDataLoss) << status.error().message;
  EXPECT_TRUE(SimulatedStore::Run(model.CheckCounts(store())));
}

INSTANTIATE_TEST_SUITE_P(Types, KeySpaceSalvageTest,
                         testing::Values(ValueType::kHash, ValueType::kStream, ValueType{200}));

// Its one key space has more than one interval of a merge.
TEST_F(KeySpaceSalvageTest, MergesALargeKeySpaceInIntervals) {
  CollectionModel model("collection", ValueType::kList, /*key_count=*/1'000'000);
  for (int round = 0; round < 30; ++round) {
    TakeCheckpoint();
    WriteAndApply(model, 20'000);
  }
  EXPECT_THAT(Salvage().losses, IsEmpty());
  RunOrDie(model.CheckContent(store()));
}

}  // namespace
}  // namespace pinkv
