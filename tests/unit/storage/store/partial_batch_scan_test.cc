#include <gtest/gtest.h>

#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

// One batch deletes `name`, adds members during several apply steps, and then puts the key.
LogAddress RebuildSortedSet(Store& store, const std::string& name) {
  KeyTransaction writer(store, name);
  PINKV_CHECK(writer->TryBegin());
  writer->Delete(writer.key);
  const CollectionId collection = writer->CreateCollection();
  for (int index = 0; index < 20'000; ++index) {
    writer->WriteScore(collection, std::to_string(index), std::nullopt, index);
  }
  writer->Put(writer.key, {ValueType::kSortedSet, kNoExpiry, collection}, {});
  return writer->Commit()->required_address;
}

// The scan reads 8 names at a time, so the batch meets keys both during and before their reads.
TEST(PartialBatchTest, ScanListsAKeyThatTheBatchDeletesAndRecreates) {
  constexpr int kKeyCount = 12;
  for (int index = 0; index < kKeyCount; ++index) {
    StorePair pair;
    SimulatedStore& replica = pair.replica();
    for (int key_index = 0; key_index < kKeyCount; ++key_index) {
      pair.primary().RunOrDie(SetString(pair.primary().store(), std::to_string(key_index), "v"));
    }
    pair.ReplicateAndApply();
    replica.TakeCheckpoint();
    replica.LosePower();
    replica.RunOrDie(replica.Open());
    const LogAddress batch_end = RebuildSortedSet(pair.primary().store(), std::to_string(index));
    pair.simulation().RunFor(100ms);
    pair.ShipBatches();
    pair.simulation().RunFor(100ms);

    ScanPage page;
    const auto scan_keys = [&]() -> Task<> {
      page = (co_await ScanKeys(replica.store(), SlotSet::All(), 0, /*count=*/100)).value();
    };
    replica.scope().Spawn(scan_keys());
    pair.simulation().RunFor(10us);
    // The reads complete during the pause, so the scan resumes between two apply steps.
    replica.machine().Pause();
    pair.simulation().RunFor(10ms);
    replica.store().Commit(batch_end);
    replica.machine().Resume();
    pair.simulation().RunFor(1s);
    EXPECT_EQ(page.keys.size(), kKeyCount) << "rebuilt key " << index;
  }
}

}  // namespace
}  // namespace pinkv
