// Locks on a whole slot. transaction_test.cc covers those on keys.
#include "storage/store/key_locks.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

using enum LockMode;

TEST(KeyLocksTest, SlotLockConflictsWithEveryKeyOfItsSlotInArrivalOrder) {
  Simulation simulation(1);
  Executor& executor = simulation.AddMachine("n1");
  const std::vector<Key> many_keys(kMaxLockedKeyCount + 1);
  const std::vector<Key> other_key = {{.digest = {{1, 2, 3}}}};
  const SlotId slot{7};
  KeyLockTable table;
  for (const LockMode slot_mode : {kShared, kExclusive}) {
    for (const LockMode key_mode : {kShared, kExclusive}) {
      const bool is_compatible = slot_mode == kShared && key_mode == kShared;
      std::optional<KeyLock> first(std::in_place, executor, table, slot, other_key, key_mode);
      EXPECT_EQ(table.IsAvailable(slot, many_keys, slot_mode), is_compatible);
      std::optional<KeyLock> wide(std::in_place, executor, table, slot, many_keys, slot_mode);
      EXPECT_EQ(wide->is_granted(), is_compatible);
      const KeyLock last(executor, table, slot, other_key, key_mode);
      EXPECT_TRUE(table.IsAvailable(SlotId{8}, other_key, kExclusive));
      first.reset();
      EXPECT_TRUE(wide->is_granted());
      EXPECT_EQ(last.is_granted(), is_compatible);
      wide.reset();
      EXPECT_TRUE(last.is_granted());
    }
  }
  EXPECT_TRUE(table.empty());
}

}  // namespace
}  // namespace pinkv
