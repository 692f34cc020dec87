// Floors, holds and scans, on two copies whose log may hold an ExpiryState.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Duration kJump = 90 * 24h;
constexpr UnixMillis kDayMillis = 24h / 1ms;

class ExpiryTest : public ::testing::Test, public StorePair {
 protected:
  Store& store() { return primary().store(); }
  UnixMillis GetTime() { return primary().machine().GetUnixTime(); }
  void SetValue(const std::string& name, UnixMillis expiry = kNoExpiry) {
    primary().RunOrDie(SetString(store(), name, "1", expiry));
  }
  void LogCurrentTime() {
    SetValue("time marker");
    ReplicateAndApply();
  }
  void JumpClocks(Duration change) {
    primary().machine().JumpWallClock(change);
    replica().machine().JumpWallClock(change);
  }
  // The hold keeps the primary from deleting the expired keys of "{cart}".
  void JumpAndReturn() {
    store().PauseSlots(cart_slot_);
    JumpClocks(kJump);
    LogCurrentTime();
    JumpClocks(-kJump);
    store().RefreshLoggedTime();
    ReplicateAndApply();
    store().ReleaseSlots(cart_slot_);
  }
  void RunAndReplicate(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      simulation().RunFor(50ms);
      ReplicateAndApply();
    }
  }
  std::vector<std::string> ScanNames(SimulatedStore& copy) {
    std::optional<Result<ScanPage>> page;
    const auto scan = [&]() -> Task<> {
      page = co_await ScanKeys(copy.store(), cart_slot_, /*cursor=*/0, /*count=*/1000);
    };
    copy.scope().Spawn(scan());
    while (!page) {
      simulation().RunFor(100us);
      Replicate();
    }
    std::vector<std::string> names;
    for (const ScannedKey& key : page->value().keys) names.push_back(key.name);
    return names;
  }
  bool NeedsPrimary(const std::string& name) {
    KeyTransaction reader(replica().store(), name, TransactionMode::kReadOnly);
    EXPECT_TRUE(reader->TryBegin());
    EXPECT_FALSE(reader->Find(reader.key));
    EXPECT_EQ(reader->Commit().has_value(), !reader->GetRestartNeeds().needs_primary);
    return reader->GetRestartNeeds().needs_primary;
  }

  const SlotSet cart_slot_{ComputeSlot("cart")};
};

TEST_F(ExpiryTest, TimeGoesBackWithoutRevivingAKey) {
  const UnixMillis start = GetTime();
  SetValue("{cart}month", start + 30 * kDayMillis);
  SetValue("{cart}year", start + 365 * kDayMillis);
  JumpAndReturn();
  ASSERT_EQ(store().CountKeys(ComputeSlot("cart")), 2);
  for (SimulatedStore* copy : {&primary(), &replica()}) {
    EXPECT_LE(copy->store().logged_time(), GetTime());
    EXPECT_EQ(GetString(*copy, "{cart}month"), std::nullopt);
    EXPECT_THAT(ScanNames(*copy), ElementsAre("{cart}year"));
    EXPECT_EQ(copy->RunOrDie(ReadKey(copy->store(), "{cart}year"))->expiry,
              start + 365 * kDayMillis);
  }
}

TEST_F(ExpiryTest, NewDeadlinesWorkBeforeAndAfterTheOldKeysAreDeleted) {
  const UnixMillis deadline = GetTime() + kDayMillis;
  for (int index = 0; index < 3000; ++index) SetValue(fmt::format("{{cart}}{}", index), deadline);
  JumpAndReturn();
  SetValue("{cart}0", deadline);
  SetValue("{cart}lock", GetTime() + 500);
  ReplicateAndApply();
  ASSERT_TRUE(store().expiry_state().IsBelowFloor(ComputeSlot("cart"), deadline));
  EXPECT_EQ(replica().RunOrDie(ReadKey(replica().store(), "{cart}0"))->expiry, deadline);
  EXPECT_EQ(GetString(replica(), "{cart}lock"), "1");
  EXPECT_EQ(GetString(replica(), "{cart}1"), std::nullopt);

  RunAndReplicate(1s);
  EXPECT_THAT(replica().store().expiry_state().floors, IsEmpty());
  EXPECT_EQ(replica().store().CountKeys(ComputeSlot("cart")), 1);
  EXPECT_EQ(replica().RunOrDie(ReadKey(replica().store(), "{cart}0"))->expiry, deadline);
}

TEST_F(ExpiryTest, SecondJumpExpiresTheKeysOfTheFirstGeneration) {
  SetValue("{cart}old", GetTime() + kDayMillis);
  JumpAndReturn();
  SetValue("{cart}middle", GetTime() + kDayMillis);
  JumpAndReturn();
  SetValue("{cart}new", GetTime() + kDayMillis);
  ReplicateAndApply();
  EXPECT_THAT(ScanNames(replica()), ElementsAre("{cart}new"));
}

TEST_F(ExpiryTest, FloorsAndTagsSurviveACheckpointAndARestart) {
  const UnixMillis deadline = GetTime() + kDayMillis;
  SetValue("{cart}old", deadline);
  JumpAndReturn();
  SetValue("{cart}new", deadline);
  store().PauseSlots(cart_slot_);
  ReplicateAndApply();
  replica().TakeCheckpoint();
  replica().LosePower();
  replica().RunOrDie(replica().Open());
  ASSERT_EQ(replica().store().CountKeys(ComputeSlot("cart")), 2);
  EXPECT_EQ(GetString(replica(), "{cart}old"), std::nullopt);
  EXPECT_EQ(replica().RunOrDie(ReadKey(replica().store(), "{cart}new"))->expiry, deadline);
}

TEST_F(ExpiryTest, EpochRecordDoesNotUndoAnUnappliedReset) {
  SetValue("{cart}old", GetTime() + kDayMillis);
  JumpClocks(kJump);
  LogCurrentTime();
  JumpClocks(-kJump);
  store().RefreshLoggedTime();
  ShipBatches();
  SwapRoles();
  StartEpoch();
  EXPECT_LE(store().logged_time(), GetTime());
}

TEST(ExpiryUpgradeTest, ShardChangeWithoutExpiryStateHasTheFieldsOfVersion02) {
  EXPECT_EQ(Encode(ShardChange{}), std::string("\6\0\0\0\0\0\0", 7));
  const ShardChange change{.expiry = ExpiryChange{.state = {.generation = 7}}};
  EXPECT_EQ(Decode<ShardChange>(Encode(change))->expiry->state.generation, 7);
}

TEST_F(ExpiryTest, ScanOnThePrimaryOmitsAKeyAtItsDeadline) {
  SetValue("{cart}due", GetTime() + 20);
  SetValue("{cart}later", GetTime() + kDayMillis);
  ReplicateAndApply();
  store().PauseSlots(cart_slot_);
  simulation().RunFor(21ms);
  EXPECT_THAT(ScanNames(primary()), ElementsAre("{cart}later"));
  EXPECT_EQ(GetString(replica(), "{cart}due"), std::nullopt);
}

TEST_F(ExpiryTest, ScanListsAKeyWhoseExtensionIsUncommitted) {
  SetValue("{cart}due", GetTime() + 20);
  ReplicateAndApply();
  SetValue("{cart}due");
  simulation().RunFor(30ms);
  EXPECT_THAT(ScanNames(primary()), ElementsAre("{cart}due"));
}

TEST_F(ExpiryTest, SlowWriteExtendsItsKeyWhileOtherKeysExpire) {
  for (const char* name : {"{cart}renewed", "{cart}other", "other slot"}) {
    SetValue(name, GetTime() + 100);
  }
  store().PauseSlots(SlotSet(ComputeSlot("other slot")));
  KeyTransaction writer(store(), "{cart}renewed");
  ASSERT_TRUE(writer->TryBegin());
  simulation().RunFor(1s);
  LogCurrentTime();
  EXPECT_TRUE(NeedsPrimary("{cart}renewed"));
  EXPECT_FALSE(NeedsPrimary("other slot"));
  EXPECT_EQ(GetString(primary(), "{cart}other"), std::nullopt);

  ASSERT_TRUE(writer->Find(writer.key));
  writer->SetExpiry(writer.key, kNoExpiry);
  ASSERT_TRUE(writer->Commit());
  RunAndReplicate(200ms);
  EXPECT_EQ(GetString(replica(), "{cart}renewed"), "1");
  EXPECT_THAT(replica().store().expiry_state().holds, IsEmpty());
}

TEST_F(ExpiryTest, HoldSurvivesAReplicasRestartAndEndsWithTheEpoch) {
  SetValue("{cart}key", GetTime() + 100);
  {
    KeyTransaction writer(store(), "{cart}key");
    ASSERT_TRUE(writer->TryBegin());
    simulation().RunFor(1s);
    LogCurrentTime();
    replica().TakeCheckpoint();
    replica().LosePower();
    replica().RunOrDie(replica().Open());
    EXPECT_TRUE(NeedsPrimary("{cart}key"));
    SwapRoles();
  }
  StartEpoch();
  LogCurrentTime();
  EXPECT_FALSE(NeedsPrimary("{cart}key"));
}

TEST_F(ExpiryTest, ScriptRenewsUndeclaredKeysThatWereAliveAtItsStart) {
  std::deque<std::string> names;
  for (int index = 0; index < 200; ++index) {
    SetValue(names.emplace_back(fmt::format("{{cart}}{}", index)), GetTime() + 100 + index);
  }
  ReplicateAndApply();
  KeyTransaction script(store(), "{cart}declared");
  ASSERT_TRUE(script->TryBegin());
  script->ExpectUndeclaredKeys();
  simulation().RunFor(1s);
  LogCurrentTime();
  EXPECT_TRUE(NeedsPrimary(names.front()));
  for (const std::string& name : names) {
    const Result<Key> key = script->AddKey(name);
    ASSERT_TRUE(key && script->Find(*key)) << name;
    script->SetExpiry(*key, kNoExpiry);
  }
  ASSERT_TRUE(script->Commit());
  ReplicateAndApply();
  EXPECT_EQ(ScanNames(replica()).size(), names.size());
}

TEST_F(ExpiryTest, ScriptCannotAddAKeyThatWasReportedExpired) {
  SetValue("{cart}reported", GetTime() + 100);
  KeyTransaction script(store(), "{cart}declared");
  ASSERT_TRUE(script->TryBegin());
  script->ExpectUndeclaredKeys();
  simulation().RunFor(1s);
  EXPECT_EQ(GetString(primary(), "{cart}reported"), std::nullopt);
  EXPECT_FALSE(script->AddKey("{cart}reported"));
}

TEST_F(ExpiryTest, ReadOnlyScriptSeesItsStartButNoMixWithLaterWrites) {
  for (const char* name : {"{cart}declared", "{cart}due"}) SetValue(name, GetTime() + 100);
  KeyTransaction script(store(), "{cart}declared", TransactionMode::kReadOnly);
  ASSERT_TRUE(script->TryBegin());
  script->ExpectUndeclaredKeys();
  simulation().RunFor(1s);
  SetValue("{cart}later");
  const Result<Key> key = script->AddKey("{cart}due");
  EXPECT_TRUE(key && script->Find(*key));
  EXPECT_FALSE(script->AddKey("{cart}later"));
}

}  // namespace
}  // namespace pinkv
