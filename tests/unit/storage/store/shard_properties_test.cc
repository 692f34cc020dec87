#include <gmock/gmock.h>

#include "storage/store/copy_directory.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr ShardPropertyKind kKind = ShardPropertyKind::kMembership;

std::vector<PropertyUpdate> MakeUpdate(std::optional<std::string> value, std::string name = "") {
  return {{{kKind, std::move(name)}, std::move(value)}};
}

std::optional<std::string> FindApplied(SimulatedStore& copy) {
  const std::string* value = copy.store().properties().Find(kKind);
  return value != nullptr ? std::optional(*value) : std::nullopt;
}

std::optional<std::string> FindNewest(SimulatedStore& copy) {
  const std::optional<LoggedProperty> property = copy.store().FindNewestProperty(kKind);
  return property ? std::optional(property->value) : std::nullopt;
}

void WaitUntilDurable(SimulatedStore& copy) {
  const auto wait = [](Store& store) -> Task<> {
    while (store.log().durable_address() < store.log().end().address) {
      co_await store.progress().Wait();
    }
  };
  copy.Run(wait(copy.store()));
}

TEST(ShardPropertiesTest, ListsOneKindInNameOrder) {
  ShardProperties properties;
  properties.Apply(MakeUpdate("2", "b"));
  properties.Apply(MakeUpdate("1", "a"));
  properties.Apply(MakeUpdate("3", "c"));
  properties.Apply(MakeUpdate(std::nullopt, "c"));
  properties.Apply(std::vector<PropertyUpdate>{{{ShardPropertyKind{77}, "a"}, "other"}});
  EXPECT_THAT(properties.List(kKind), ElementsAre(Pair("a", "1"), Pair("b", "2")));
}

TEST(ShardPropertiesTest, SurviveReplayCheckpointAndFullSync) {
  StorePair pair;
  pair.primary().store().AppendProperties(MakeUpdate("first"));
  EXPECT_EQ(FindApplied(pair.primary()), std::nullopt);
  pair.ReplicateAndApply();
  EXPECT_EQ(FindApplied(pair.primary()), "first");
  EXPECT_EQ(FindApplied(pair.replica()), "first");
  EXPECT_TRUE(pair.replica().store().log().control_batches().empty());

  pair.replica().TakeCheckpoint();
  pair.replica().LosePower();
  const CopyManifest manifest = pair.replica().RunOrDie(
      ReadCopyManifest(pair.replica().machine(), pair.replica().options().directory,
                       pair.primary().store().context().hasher));
  EXPECT_EQ(manifest.metadata.properties, pair.primary().store().properties());
  pair.replica().RunOrDie(pair.replica().Open());
  EXPECT_EQ(FindApplied(pair.replica()), "first");

  pair.primary().store().AppendProperties(MakeUpdate("second"));
  pair.ReplicateAndApply();
  pair.replica().RunOrDie(pair.BeginFullSync());
  EXPECT_EQ(FindNewest(pair.replica()), std::nullopt);
  pair.FinishSeeding();
  EXPECT_EQ(FindApplied(pair.replica()), "second");
}

TEST(ShardPropertiesTest, NewestPropertyFollowsAppendsRestartsAndTruncations) {
  StorePair pair;
  SimulatedStore& replica = pair.replica();
  pair.primary().store().AppendProperties(MakeUpdate("committed"));
  pair.ReplicateAndApply();
  const LogAddress committed_end = replica.store().log().end().address;
  const LogAddress end = pair.primary().store().AppendProperties(MakeUpdate("uncommitted"));
  pair.ShipBatches();
  EXPECT_EQ(FindNewest(pair.primary()), "uncommitted");
  EXPECT_EQ(FindNewest(replica), "uncommitted");
  EXPECT_EQ(FindApplied(replica), "committed");

  WaitUntilDurable(replica);
  replica.LosePower();
  replica.RunOrDie(replica.Open());
  ASSERT_EQ(FindNewest(replica), "uncommitted");
  EXPECT_EQ(replica.store().FindNewestProperty(kKind)->end.address, end);

  replica.RunOrDie(replica.store().TruncateTail(committed_end));
  EXPECT_EQ(FindNewest(replica), "committed");
}

TEST(ShardPropertiesTest, AreLoggedInAnEpochRecordAndBeforeWritingStarts) {
  StoreFixture fixture;
  Store& store = fixture.store();
  store.StopWriting();
  const Epoch epoch{store.log().end().epoch.value + 1};
  store.AppendEpochRecord(epoch, MakeUpdate("in the epoch record"));
  ASSERT_EQ(FindNewest(fixture), "in the epoch record");
  EXPECT_EQ(store.FindNewestProperty(kKind)->end, store.log().end());
  EXPECT_EQ(store.log().end().epoch, epoch);

  const LogAddress end = store.AppendProperties(MakeUpdate(std::nullopt));
  EXPECT_EQ(FindNewest(fixture), std::nullopt);
  fixture.RunOrDie(fixture.WaitUntilApplied(end));
  EXPECT_EQ(store.properties().ToOptional(), std::nullopt);
}

TEST(ShardPropertiesTest, UpdateAbortsNoTransaction) {
  StoreFixture fixture;
  KeyTransaction write(fixture.store(), "key");
  ASSERT_TRUE(write->TryBegin());
  write->Put(write.key, {}, "value");
  fixture.RunOrDie(fixture.WaitUntilApplied(fixture.store().AppendProperties(MakeUpdate("new"))));
  EXPECT_TRUE(write->Commit());
}

}  // namespace
}  // namespace pinkv
