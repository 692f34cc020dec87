// A read-only transaction without keys, such as a prefetch, takes no lock.
#include <gtest/gtest.h>
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

class KeylessTransactionTest : public testing::Test, public StorePair {
 protected:
  Store& store() { return primary().store(); }

  const SlotId slot_ = ComputeSlot("a");
  const std::vector<Key> many_keys_{kMaxLockedKeyCount + 1, PrepareKey(store(), slot_, "{a}1")};
  Transaction keyless_{store(), slot_, /*keys=*/{}, TransactionMode::kReadOnly};
};

TEST_F(KeylessTransactionTest, DoesNotDelayTheLockOfItsSlot) {
  ASSERT_TRUE(keyless_.TryBegin());
  EXPECT_TRUE(Transaction(store(), slot_, many_keys_).TryBegin());
}

TEST_F(KeylessTransactionTest, ScriptDelaysTheLockOfItsSlot) {
  ASSERT_TRUE(keyless_.TryBegin());
  keyless_.ExpectUndeclaredKeys();
  EXPECT_FALSE(Transaction(store(), slot_, many_keys_).TryBegin());
}

TEST_F(KeylessTransactionTest, CannotAddAKeyOfALockedSlot) {
  ASSERT_TRUE(keyless_.TryBegin());
  Transaction writer(store(), slot_, many_keys_);
  ASSERT_TRUE(writer.TryBegin());
  const Result<Key> key = keyless_.AddKey("{a}2");
  ASSERT_FALSE(key);
  EXPECT_EQ(key.error().code, ErrorCode::kUnavailable);
}

TEST_F(KeylessTransactionTest, LocksAnAddedKeyAndItsSlot) {
  ASSERT_TRUE(keyless_.TryBegin());
  const Key key = PrepareKey(store(), slot_, "{a}2");
  ASSERT_TRUE(Transaction(store(), slot_, {&key, 1}).TryBegin());
  ASSERT_TRUE(keyless_.AddKey(key.name));
  EXPECT_FALSE(Transaction(store(), slot_, {&key, 1}).TryBegin());
  EXPECT_FALSE(Transaction(store(), slot_, many_keys_).TryBegin());
}

}  // namespace
}  // namespace pinkv
