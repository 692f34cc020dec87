#include "cluster/membership/logged_membership.h"

#include <gmock/gmock.h>

#include <set>
#include <vector>

#include "cluster/membership/membership_policy.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr CopyId kPrimary{1};
constexpr CopyId kSecond{2};
constexpr CopyId kThird{3};
constexpr CopyId kLearner{4};

ShardRecord MakeRecord() {
  return {.epoch = Epoch{5},
          .primary = kPrimary,
          .members = {{.copy = kPrimary, .node = "n1", .is_voter = true},
                      {.copy = kSecond, .node = "n2", .is_voter = true},
                      {.copy = kThird, .node = "n3", .is_voter = true},
                      {.copy = kLearner, .node = "n4"}},
          .reserved_epoch = Epoch{5},
          .reservations = {{Epoch{5}, 55}}};
}

ShardRecord SetVoter(const ShardRecord& base, CopyId copy, bool is_voter) {
  ShardRecord next = base;
  std::ranges::find(next.members, copy, &Member::copy)->is_voter = is_voter;
  next.witness = ChooseWitness(base, next, {});
  return MakeLoggedRecord(base, next);
}

ShardRecord Activate(const ShardRecord& reserved) {
  return MakeLoggedRecord(
      reserved, MakeActivatedRecord(reserved, reserved.reserved_epoch, reserved.reserved_by,
                                    {{kPrimary, true}}, {}));
}

TEST(MembershipQuorumTest, AnyTwoQuorumsShareACopy) {
  const std::vector<VoterConfiguration> configurations = {
      {kPrimary, {kSecond}, {}},
      {kPrimary, {kSecond}, kThird},
      {kPrimary, {kSecond, kThird}, {}},
      {kPrimary, {kSecond, kThird, kLearner}, {}}};
  const auto is_quorum = [](const VoterConfiguration& configuration, unsigned bits) {
    std::set<CopyId> copies;
    for (uint64_t index = 0; index < 4; ++index) {
      if (((bits >> index) & 1U) != 0) copies.insert({index + 1});
    }
    return IsQuorum(configuration, copies);
  };
  for (const VoterConfiguration& configuration : configurations) {
    EXPECT_TRUE(is_quorum(configuration, 0b0011));
    for (unsigned bits = 0; bits < 16; ++bits) {
      EXPECT_FALSE(is_quorum(configuration, bits) && is_quorum(configuration, ~bits)) << bits;
    }
  }
}

TEST(MembershipQuorumTest, LearnerCountsOnlyAsTheWitness) {
  EXPECT_FALSE(CheckQuorum(MakeRecord(), {kPrimary, kLearner}));
  ShardRecord record = SetVoter(MakeRecord(), kThird, false);
  ASSERT_EQ(record.witness, kThird);
  EXPECT_TRUE(CheckQuorum(record, {kPrimary, kThird}));
  EXPECT_TRUE(CheckQuorum(record, {kSecond, kThird}));
  EXPECT_THAT(CheckQuorum(record, {kSecond, kLearner}).error().message, HasSubstr("n1 and n3"));
  record.is_quorum_waived = true;
  EXPECT_TRUE(CheckQuorum(record, {kSecond}));
}

TEST(MembershipQuorumTest, WitnessChangesOnlyToAHealthierLearner) {
  using enum MemberHealth;
  ShardRecord record = SetVoter(MakeRecord(), kThird, false);
  EXPECT_EQ(ChooseWitness(record, record, {{kThird, kFailing}, {kLearner, kFailing}}), kThird);
  EXPECT_EQ(ChooseWitness(record, record, {{kThird, kBehind}, {kLearner, kBehind}}), kThird);
  EXPECT_EQ(ChooseWitness(record, record, {{kThird, kFailing}, {kLearner, kBehind}}), kLearner);
  record.members.back().node = "n3";
  EXPECT_EQ(ChooseWitness(record, record, {{kLearner, kFailing}}), kLearner);
  EXPECT_EQ(SetVoter(record, kLearner, true).witness, CopyId{});
}

TEST(MembershipQuorumTest, SuccessorCountsInPlaceOfItsPredecessor) {
  ShardRecord record = MakeRecord();
  EXPECT_THAT(ListPredecessors(record, kLearner), testing::IsEmpty());
  record.members.back().node = "n3";
  EXPECT_THAT(ListPredecessors(record, kLearner), testing::ElementsAre(kThird));
  EXPECT_FALSE(CheckQuorum(record, {kSecond, kLearner}));
  record.successions = {{kLearner, kThird}};
  EXPECT_TRUE(CheckQuorum(record, {kSecond, kLearner}));
  EXPECT_THAT(ListPredecessors(record, kLearner), testing::IsEmpty());
  EXPECT_THAT(SetVoter(record, kThird, false).successions, testing::IsEmpty());
}

TEST(ElectionRuleTest, QuorumIsRequiredFromFormatLevel5On) {
  const ShardRecord record = SetVoter(MakeRecord(), kThird, false);
  EXPECT_TRUE(CheckElectionRule(record, {{kSecond, true}}, /*logs_membership=*/false));
  EXPECT_FALSE(CheckElectionRule(record, {{kSecond, true}}, /*logs_membership=*/true));
  EXPECT_TRUE(CheckElectionRule(record, {{kSecond, true}, {kThird, false}}, true));
}

TEST(ElectionRuleTest, PendingConfigurationMustBeSealedToo) {
  const std::vector pending = {GetConfiguration(SetVoter(MakeRecord(), kLearner, true))};
  SealedMembers sealed = {{kSecond, true}, {kThird, true}};
  EXPECT_TRUE(CheckElectionRule(MakeRecord(), sealed, true));
  EXPECT_FALSE(CheckElectionRule(MakeRecord(), sealed, true, pending));
  sealed[kLearner] = true;
  EXPECT_TRUE(CheckElectionRule(MakeRecord(), sealed, true, pending));
}

TEST(RollbackEvidenceTest, OnlyAChangeOfALaterRecordIsEvidence) {
  const ShardRecord first = MakeRecord();
  const ShardRecord second = SetVoter(first, kThird, false);
  const ShardRecord third = SetVoter(second, kLearner, true);
  const LoggedMembership logged = DescribeMembership(second, third);
  EXPECT_TRUE(FindRollbackEvidence(first, logged));
  EXPECT_FALSE(FindRollbackEvidence(second, logged));
  EXPECT_TRUE(IsPending(second, logged));
  EXPECT_FALSE(FindRollbackEvidence(third, logged));
  EXPECT_FALSE(IsPending(third, logged));

  ShardRecord before_registration = second;
  before_registration.members.pop_back();
  EXPECT_TRUE(FindRollbackEvidence(before_registration, logged));
}

TEST(RollbackEvidenceTest, EpochRecordNeedsItsOwnReservation) {
  const ShardRecord reserved = MakeReservedRecord(MakeRecord(), Epoch{6}, kSecond, 66);
  const LoggedMembership logged = DescribeMembership(reserved, Activate(reserved));
  EXPECT_FALSE(FindRollbackEvidence(reserved, logged));
  EXPECT_FALSE(FindRollbackEvidence(Activate(reserved), logged));
  EXPECT_TRUE(FindRollbackEvidence(MakeRecord(), logged));
  const ShardRecord reused = MakeReservedRecord(MakeRecord(), Epoch{6}, kSecond, 67);
  EXPECT_TRUE(FindRollbackEvidence(reused, logged));
  EXPECT_TRUE(FindRollbackEvidence(Activate(reused), logged));
}

TEST(RollbackEvidenceTest, FailedElectionsNeitherGrowTheRecordNorBecomeEvidence) {
  const LoggedMembership change =
      DescribeMembership(MakeRecord(), SetVoter(MakeRecord(), kThird, false));
  ShardRecord record = MakeReservedRecord(MakeRecord(), Epoch{6}, kSecond, 66);
  const LoggedMembership election = DescribeMembership(record, Activate(record));
  for (uint64_t epoch = 7; epoch < 1000; ++epoch) {
    record = MakeReservedRecord(record, {epoch}, kThird, epoch);
    ASSERT_FALSE(FindRollbackEvidence(record, change)) << epoch;
    ASSERT_FALSE(FindRollbackEvidence(record, election)) << epoch;
  }
  EXPECT_LT(record.reservations.size(), 100);
  record = Activate(record);
  EXPECT_EQ(record.reservations.size(), 1);
  EXPECT_FALSE(FindRollbackEvidence(record, election));
}

TEST(RebaseChangeTest, RegistrationsSinceTheBaseAreKept) {
  const ShardRecord base = MakeRecord();
  ShardRecord next = SetVoter(base, kLearner, true);
  next.members.erase(next.members.begin() + 2);
  ShardRecord current = base;
  current.members[1].peer_port = 7;
  current.members.push_back({.copy = CopyId{5}, .node = "n5"});
  const ShardRecord rebased = RebaseChange(base, next, current);
  EXPECT_EQ(GetConfiguration(rebased), GetConfiguration(next));
  EXPECT_EQ(GetVersion(rebased), GetVersion(next));
  EXPECT_EQ(rebased.FindMember(kSecond)->peer_port, 7);
  EXPECT_EQ(rebased.FindMember(kThird), nullptr);
  EXPECT_NE(rebased.FindMember(CopyId{5}), nullptr);
}

}  // namespace
}  // namespace pinkv
