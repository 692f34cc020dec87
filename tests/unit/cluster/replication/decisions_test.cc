#include <gtest/gtest.h>

#include "cluster/membership/membership_policy.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/replication/lag_meter.h"
#include "cluster/replication/quorum.h"

namespace pinkv {
namespace {

using enum MemberHealth;

constexpr CopyId kPrimary{1};
constexpr CopyId kSecond{2};
constexpr CopyId kThird{3};
constexpr CopyId kFourth{4};

ShardRecord MakeRecord() {
  return {.epoch = Epoch{5},
          .primary = kPrimary,
          .members = {{.copy = kPrimary, .node = "n1", .is_voter = true},
                      {.copy = kSecond, .node = "n2", .is_voter = true},
                      {.copy = kThird, .node = "n3", .is_voter = true}},
          .reserved_epoch = Epoch{5}};
}

PlacementRecord MakePlacement(std::vector<std::string> nodes = {"n1", "n2", "n3"}) {
  return {.nodes = std::move(nodes)};
}

TEST(SealRuleTest, TrustedPrimarySuffices) {
  EXPECT_TRUE(CheckSealRule(MakeRecord(), {{kPrimary, true}}));
}

TEST(SealRuleTest, DeadPrimaryNeedsEveryOtherVoterTrusted) {
  EXPECT_TRUE(CheckSealRule(MakeRecord(), {{kSecond, true}, {kThird, true}}));
  EXPECT_FALSE(CheckSealRule(MakeRecord(), {{kSecond, true}}));
  EXPECT_FALSE(CheckSealRule(MakeRecord(), {{kSecond, true}, {kThird, false}}));
}

TEST(SealRuleTest, FullRestartNeedsEveryVoter) {
  EXPECT_TRUE(CheckSealRule(MakeRecord(), {{kPrimary, false}, {kSecond, false}, {kThird, false}}));
  EXPECT_FALSE(CheckSealRule(MakeRecord(), {{kPrimary, false}, {kSecond, false}}));
}

TEST(SealRuleTest, WipedMemberCountsOnlyBesideARealReply) {
  ShardRecord record = MakeRecord();
  record.members.push_back({.copy = kFourth, .node = "n1"});
  EXPECT_TRUE(CheckSealRule(record, {{kSecond, false}, {kThird, false}}));
  record.members.push_back({.copy = CopyId{5}, .node = "n2"});
  EXPECT_FALSE(CheckSealRule(record, {{kThird, true}, {kFourth, true}, {CopyId{5}, true}}));
}

TEST(SealRuleTest, ActivationDemotesSilentPrimaryAndPromotesHolder) {
  ShardRecord record = MakeRecord();
  record.members.push_back({.copy = kFourth, .node = "n4"});
  record =
      MakeActivatedRecord(record, Epoch{6}, kSecond, {{kSecond, true}, {kThird, true}}, {kFourth});
  EXPECT_EQ(record.primary, kSecond);
  EXPECT_EQ(GetReplicaVoters(record), (std::set{kThird, kFourth}));
}

TEST(MembershipPolicyTest, HandoversEndIfALearnerSharesOneVotersHostAndAnothersZone) {
  ClusterView view;
  for (const auto& [name, host, zone] :
       {std::tuple("n1", "h1", "z1"), std::tuple("n2", "h2", "z2"), std::tuple("n3", "h2", "z1"),
        std::tuple("n4", "h1", "z2")}) {
    view.nodes[name].record.seed_endpoint.host = host;
    view.nodes[name].record.zone = zone;
  }
  ShardRecord record = MakeRecord();
  record.members.push_back({.copy = kFourth, .node = "n4"});
  const PlacementRecord placement = MakePlacement({"n3", "n4", "n5"});
  const MemberHealthMap health = {
      {kPrimary, kCaughtUp}, {kSecond, kCaughtUp}, {kThird, kCaughtUp}, {kFourth, kCaughtUp}};
  EXPECT_TRUE(IsHandoverDue(record, placement, health, view));
  record.primary = kSecond;
  EXPECT_FALSE(IsHandoverDue(record, placement, health, view));
  EXPECT_TRUE(PlanMembershipChange(record, placement, health, view).FindMember(kFourth)->is_voter);
}

TEST(MembershipPolicyTest, DemotesFailingVoterOnlyBesideACaughtUpOne) {
  const auto plan = [](MemberHealth second) {
    return PlanMembershipChange(MakeRecord(), MakePlacement(),
                                {{kSecond, second}, {kThird, kFailing}});
  };
  EXPECT_EQ(GetReplicaVoters(plan(kCaughtUp)), std::set{kSecond});
  EXPECT_EQ(plan(kCaughtUp).members.size(), 3U);
  EXPECT_EQ(plan(kBehind), MakeRecord());
  EXPECT_EQ(plan(kFailing), MakeRecord());
}

TEST(MembershipPolicyTest, RemovesReplacedVoterAfterPromotingItsReplacement) {
  ShardRecord record = MakeRecord();
  record.members.push_back({.copy = kFourth, .node = "n4"});
  const PlacementRecord placement = MakePlacement({"n1", "n2", "n4"});
  MemberHealthMap health = {{kSecond, kCaughtUp}, {kThird, kCaughtUp}, {kFourth, kFailing}};
  EXPECT_EQ(PlanMembershipChange(record, placement, health), record);

  health[kFourth] = kCaughtUp;
  record = PlanMembershipChange(record, placement, health);
  EXPECT_EQ(GetReplicaVoters(record), (std::set{kSecond, kThird, kFourth}));
  record = PlanMembershipChange(record, placement, health);
  EXPECT_EQ(record.FindMember(kThird), nullptr);
  EXPECT_EQ(PlanMembershipChange(record, placement, health), record);
}

TEST(MembershipPolicyTest, KeepsFailingReplacedCopyWhileItsReplacementSyncs) {
  ShardRecord record = MakeRecord();
  record.members.push_back({.copy = kFourth, .node = "n4"});
  const PlacementRecord placement = MakePlacement({"n1", "n2", "n4"});
  MemberHealthMap health = {{kSecond, kCaughtUp}, {kThird, kFailing}, {kFourth, kBehind}};
  record = PlanMembershipChange(record, placement, health);
  EXPECT_EQ(GetReplicaVoters(record), std::set{kSecond});
  ASSERT_NE(record.FindMember(kThird), nullptr);
  EXPECT_EQ(PlanMembershipChange(record, placement, health), record);

  health[kFourth] = kCaughtUp;
  record = PlanMembershipChange(PlanMembershipChange(record, placement, health), placement, health);
  EXPECT_EQ(record.FindMember(kThird), nullptr);
}

TEST(MembershipPolicyTest, KeepsReplacedCopyWhileItAndItsReplacementAreUnreachable) {
  ShardRecord record = MakeRecord();
  record.members.push_back({.copy = kFourth, .node = "n4"});
  const PlacementRecord placement = MakePlacement({"n1", "n2", "n4"});
  MemberHealthMap health = {{kSecond, kCaughtUp}, {kThird, kFailing}, {kFourth, kFailing}};
  record = PlanMembershipChange(record, placement, health);
  EXPECT_EQ(PlanMembershipChange(record, placement, health), record);
  health[kThird] = kCaughtUp;
  EXPECT_EQ(GetReplicaVoters(PlanMembershipChange(record, placement, health)),
            (std::set{kSecond, kThird}));
}

TEST(MembershipPolicyTest, PrimaryRequestAppliesOnlyInItsEpoch) {
  PlacementRecord placement = MakePlacement();
  const MemberHealthMap health = {{kSecond, kCaughtUp}, {kThird, kCaughtUp}};
  const ShardRecord record = MakeRecord();
  placement.primary_request = {"n2", Epoch{5}};
  EXPECT_EQ(ChooseSuccessor(record, placement, health, false), record.FindMember(kSecond));
  placement.primary_request->epoch = Epoch{4};
  EXPECT_EQ(ChooseSuccessor(record, placement, health, false), nullptr);
}

TEST(QuorumTest, WaitsForAnotherZoneOnlyWhileThatIsRequired) {
  Quorum quorum;
  quorum.SetCountedVoters({kSecond, kThird});
  quorum.SetOtherZoneVoters({kThird});
  quorum.RecordAck(kSecond, {.durable_address = {20}, .is_complete = true, .round = 2});
  quorum.RecordAck(kThird, {.durable_address = {10}, .is_complete = true, .round = 1});
  quorum.set_awaits_other_zone(true);
  EXPECT_EQ(quorum.GetCommittableAddress(), LogAddress{10});
  EXPECT_EQ(quorum.GetConfirmedRound(), 2);
  EXPECT_FALSE(quorum.CompletesCommit(kSecond));
  quorum.set_awaits_other_zone(false);
  EXPECT_EQ(quorum.GetCommittableAddress(), LogAddress{20});
  EXPECT_TRUE(quorum.CompletesCommit(kSecond));
  // Hosts are never waived.
  quorum.SetRemoteVoters({kThird});
  EXPECT_EQ(quorum.GetCommittableAddress(), LogAddress{10});
}

TEST(QuorumTest, IgnoresLearnersSeedingAndDisconnectedVoters) {
  Quorum quorum;
  quorum.SetCountedVoters({kSecond, kThird});
  quorum.RecordAck(kSecond, {.durable_address = {10}, .is_complete = true, .round = 2});
  quorum.RecordAck(kThird, {.durable_address = {20}, .is_complete = false, .round = 3});
  quorum.RecordAck(kFourth, {.durable_address = {30}, .is_complete = true, .round = 4});
  EXPECT_EQ(quorum.GetReplicatedAddress(), LogAddress{10});
  EXPECT_EQ(quorum.GetConfirmedRound(), 2U);
  quorum.RemoveReplica(kSecond);
  EXPECT_EQ(quorum.GetReplicatedAddress(), LogAddress{});
  EXPECT_FALSE(quorum.HasConnectedVoter());
}

TEST(LagMeterTest, LagGrowsWhileTheDurableAddressIsStuck) {
  LagMeter meter;
  LogAddress durable{100};
  meter.Sample(&durable, LogAddress{100}, 1s);
  EXPECT_EQ(meter.lag(), 0s);
  for (uint64_t end = 101; end <= 104; ++end) meter.Sample(&durable, LogAddress{end}, 1s);
  EXPECT_EQ(meter.lag(), 4s);
  durable = LogAddress{104};
  meter.Sample(&durable, durable, 1s);
  EXPECT_EQ(meter.lag(), 0s);
}

}  // namespace
}  // namespace pinkv
