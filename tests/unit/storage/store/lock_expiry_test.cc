// A key with a TTL that guards the writes of a transaction, and expires while it runs.
#include <gtest/gtest.h>

#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

class LockExpiryTest : public testing::Test, public StorePair {
 protected:
  LockExpiryTest() {
    primary().RunOrDie(
        SetString(store(), "{a}lock", "owner", primary().machine().GetUnixTime() + 100));
    ReplicateAndApply();
  }

  Store& store() { return primary().store(); }
  void CommitTimeAfterDeadline() {
    primary().machine().JumpWallClock(200ms);
    store().RefreshLoggedTime();
    ReplicateAndApply();
  }

  const SlotId slot_ = ComputeSlot("a");
  const Key lock_key_ = PrepareKey(store(), slot_, "{a}lock");
  const Key state_key_ = PrepareKey(store(), slot_, "{a}state");
};

TEST_F(LockExpiryTest, WatchDetectsExpiryDuringTheTransaction) {
  KeyWatch watch(store());
  ASSERT_TRUE(watch.Add(slot_, lock_key_));
  Transaction writer(store(), slot_, {&state_key_, 1});
  ASSERT_TRUE(writer.TryBegin());
  ASSERT_FALSE(writer.IsModified(watch));
  CommitTimeAfterDeadline();
  ASSERT_EQ(GetString(primary(), "{a}lock"), std::nullopt);
  EXPECT_TRUE(writer.IsModified(watch));
}

TEST_F(LockExpiryTest, ExpiryIsReportedAfterTheWritesThatSawTheKeyAlive) {
  const Key keys[] = {lock_key_, state_key_};
  Transaction writer(store(), slot_, keys);
  ASSERT_TRUE(writer.TryBegin());
  CommitTimeAfterDeadline();
  const std::optional<KeyInfo> lock_info = writer.Find(lock_key_);
  ASSERT_TRUE(lock_info);
  ASSERT_GE(store().logged_time(), lock_info->expiry);
  writer.Put(state_key_, {.type = ValueType::kString}, "new");
  const LogAddress write_address = writer.Commit()->required_address;

  KeyTransaction reader(store(), "{a}lock", TransactionMode::kReadOnly);
  ASSERT_TRUE(reader->TryBegin());
  ASSERT_FALSE(reader->Find(reader.key));
  EXPECT_GE(reader->Commit()->required_address, write_address);
}

}  // namespace
}  // namespace pinkv
