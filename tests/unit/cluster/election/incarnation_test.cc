#include <gmock/gmock.h>

#include "cluster/membership/incarnation_table.h"
#include "cluster/membership/stopped_copy.h"

namespace pinkv {
namespace {

using testing::ElementsAre;

constexpr CopyId kPrimary{1};
constexpr CopyId kReplica{2};
constexpr CopyId kSelf{3};
constexpr CopyId kLearner{4};

IncarnationTable StartCopy(CopyId copy, uint64_t id, const IncarnationMap& known = {}) {
  IncarnationTable table(copy, id);
  table.Merge(known);
  table.UpdateOwn(/*recovery_count=*/0, /*has_read_etcd=*/false);
  return table;
}

TEST(IncarnationTableTest, MemberRefusesTheOldProcessAndTellsIt) {
  IncarnationTable old_process = StartCopy(kSelf, /*id=*/9);
  old_process.Finalize();
  const IncarnationTable new_process = StartCopy(kSelf, /*id=*/1, old_process.newest());
  IncarnationTable member = StartCopy(kReplica, /*id=*/5);
  EXPECT_TRUE(member.AcceptMessage(kSelf, old_process.Describe()));
  EXPECT_TRUE(member.AcceptMessage(kSelf, new_process.Describe()));
  EXPECT_FALSE(member.AcceptMessage(kSelf, old_process.Describe()));
  EXPECT_FALSE(member.AcceptMessage(kSelf, std::nullopt));

  EXPECT_FALSE(old_process.AcceptMessage(kReplica, member.Describe()));
  old_process.UpdateOwn(/*recovery_count=*/0, /*has_read_etcd=*/true);
  EXPECT_FALSE(old_process.CheckNotReplaced());
  EXPECT_FALSE(member.AcceptMessage(kSelf, old_process.Describe()));
}

TEST(IncarnationTableTest, StartingCopyPassesALaterIncarnation) {
  IncarnationTable table = StartCopy(kSelf, /*id=*/1);
  const Incarnation later{table.own().number, 2};
  EXPECT_TRUE(table.AcceptMessage(kReplica, IncarnationMap{{kSelf, later}}));
  table.UpdateOwn(/*recovery_count=*/0, /*has_read_etcd=*/false);
  EXPECT_GT(table.own(), later);
}

TEST(IncarnationTableTest, StartAfterARecoveryOfEtcdExceedsTheStoredNumbers) {
  IncarnationTable table(kSelf, /*random_id=*/1);
  table.UpdateOwn(/*recovery_count=*/1, /*has_read_etcd=*/true);
  EXPECT_GT(table.own(), StartCopy(kSelf, /*id=*/2, {{kSelf, {uint64_t{1} << 40, 2}}}).own());
}

TEST(IncarnationTableTest, EndOfTheUpgradeEndsNoStreamAndReplacesNoStart) {
  IncarnationTable upgraded(kSelf, /*random_id=*/9);
  upgraded.Finalize();
  EXPECT_EQ(upgraded.Describe(), std::nullopt);
  upgraded.UpdateOwn(/*recovery_count=*/0, /*has_read_etcd=*/true);
  const IncarnationTable member = StartCopy(kReplica, /*id=*/5, upgraded.newest());
  EXPECT_TRUE(member.CheckSender(kSelf, Incarnation{}));
  EXPECT_LT(upgraded.own(), StartCopy(kSelf, /*id=*/1).own());
}

class StoppedCopyTest : public testing::Test {
 protected:
  static constexpr Incarnation kStopped{10, 1};
  static constexpr Incarnation kOwn{20, 2};

  ShardRecord record_{.epoch = {1},
                      .primary = kPrimary,
                      .members = {{.copy = kPrimary, .node = "a", .is_voter = true},
                                  {.copy = kReplica, .node = "b", .is_voter = true},
                                  {.copy = kSelf, .node = "c", .is_voter = true},
                                  {.copy = kLearner, .node = "d"}},
                      .incarnations = {{kSelf, kStopped}}};
  StoppedCopy stop_{.id = kSelf, .incarnations = {kStopped}, .registered_incarnation = kStopped};
};

TEST_F(StoppedCopyTest, RegistrationMustReplaceTheStoppedIncarnation) {
  EXPECT_TRUE(ApplyRegistration(stop_, record_, kOwn));
  record_.incarnations[kSelf] = {11, 7};
  EXPECT_FALSE(ApplyRegistration(stop_, record_, kOwn));
  record_.incarnations.clear();
  stop_.registered_incarnation = {};
  EXPECT_FALSE(ApplyRegistration(stop_, record_, kOwn));
}

TEST_F(StoppedCopyTest, RecoveryRevokesEveryStopUntilTheNextElection) {
  for (const auto field : {&ShardRecord::rebuilt_epoch, &ShardRecord::recovery_epoch}) {
    ShardRecord record = record_;
    record.epoch = record.*field = {100};
    for (const uint64_t promised_epoch : {1, 100, 101}) {
      stop_.promised_epoch = {promised_epoch};
      EXPECT_FALSE(ApplyRegistration(stop_, record, kOwn)) << promised_epoch;
    }
    record.epoch = {101};
    for (const uint64_t promised_epoch : {1, 100, 101}) {
      stop_.promised_epoch = {promised_epoch};
      EXPECT_EQ(ApplyRegistration(stop_, record, kOwn).has_value(), promised_epoch == 101);
    }
  }
}

TEST_F(StoppedCopyTest, OnlyMembersWithARoleAtEachRegistrationVouch) {
  stop_ = ApplyRegistration(stop_, record_, kOwn).value();
  EXPECT_THAT(stop_.vouching_copies.value(), ElementsAre(kPrimary, kReplica));
  stop_ = AddUnprovenIncarnation(stop_, kOwn).value();
  record_.incarnations[kSelf] = kOwn;
  std::swap(record_.members[1].is_voter, record_.members[3].is_voter);
  stop_ = ApplyRegistration(stop_, record_, {30, 3}).value();
  EXPECT_THAT(stop_.vouching_copies.value(), ElementsAre(kPrimary));
}

TEST_F(StoppedCopyTest, OnlyAnotherLaterStartRefutesTheStop) {
  constexpr Incarnation kUnproven{15, 4};
  stop_ = AddUnprovenIncarnation(stop_, kUnproven).value();
  std::vector<Incarnation> stored = {{9, 8}, kStopped, kUnproven, kOwn};
  EXPECT_FALSE(HasLaterIncarnation(stop_, kOwn, stored));
  stored.push_back({11, 7});
  EXPECT_TRUE(HasLaterIncarnation(stop_, kOwn, stored));
}

TEST_F(StoppedCopyTest, ProofEndsBeforeItsOwnStartsCanFillAMembersList) {
  std::optional<StoppedCopy> stop = stop_;
  size_t unproven_count = 0;
  while ((stop = AddUnprovenIncarnation(*stop, {11 + unproven_count, 1}))) ++unproven_count;
  // The start that does the proof may be stored too.
  EXPECT_LT(unproven_count + 1, kMaxUnregisteredIncarnationCount);
}

}  // namespace
}  // namespace pinkv
