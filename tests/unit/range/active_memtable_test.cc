#include "range/active_memtable.h"

#include <gtest/gtest.h>

namespace pinkv::range {
namespace {

TEST(ActiveMemtableTest, RotationWaitsForALargeStagedValue) {
  const std::string large_value(8 * kMiB, 'v');
  const FieldRecord small_record{SlotId{1}, CollectionId{2}, "small", false, "1"};
  const FieldRecord large_record{SlotId{1}, CollectionId{2}, "large", false, large_value};
  ActiveMemtable memtable;
  memtable.Stage(small_record);
  memtable.Stage(large_record);
  memtable.Apply(small_record);
  EXPECT_FALSE(memtable.IsRotationCheap());
  memtable.Apply(large_record);
  EXPECT_TRUE(memtable.IsRotationCheap());
}

}  // namespace
}  // namespace pinkv::range
