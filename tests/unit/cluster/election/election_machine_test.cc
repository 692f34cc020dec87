#include "cluster/election/election_machine.h"

#include <gmock/gmock.h>

#include <map>
#include <string>
#include <vector>

#include "cluster/membership/recovery_fence.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr CopyId kPrimary{1};
constexpr CopyId kSelf{2};
constexpr CopyId kThird{3};
constexpr CopyId kFourth{4};
constexpr Epoch kEpoch{5};

Member MakeMember(CopyId copy, bool is_voter) {
  return {.copy = copy, .node = fmt::format("n{}", copy), .is_voter = is_voter};
}

// Of four members, the first `voter_count` are voters.
ShardRecord MakeRecord(uint64_t voter_count = 3) {
  ShardRecord record{.epoch = kEpoch,
                     .primary = kPrimary,
                     .reserved_epoch = kEpoch,
                     .reservations = {{kEpoch, 55}},
                     .node_count = 4};
  for (uint64_t id = 1; id <= 4; ++id)
    record.members.push_back(MakeMember({id}, id <= voter_count));
  if (voter_count == 2) record.witness = kThird;
  return record;
}

LoggedMembership MakeChange(const ShardRecord& base, uint64_t voter_count) {
  return DescribeMembership(base, MakeLoggedRecord(base, MakeRecord(voter_count)));
}

SealReply MakeSealReply(bool is_trusted = true, uint64_t end_address = 0,
                        std::optional<LoggedMembership> membership = {}) {
  return {.has_caught_up_since_restart = is_trusted,
          .end = {.epoch = kEpoch, .address = {end_address}},
          .membership = std::move(membership)};
}

std::unexpected<Error> MakeTimeout() { return MakeError(ErrorCode::kTimeout, "timed out"); }

// Each step gives the machine one result, and returns the requests that follow as text.
class Script {
 public:
  using Requests = std::vector<std::string>;

  explicit Script(ShardRecord base, ElectionKind kind = ElectionKind::kFailover,
                  CopyId candidate = kSelf)
      : machine(std::move(base), kind,
                {.copy = candidate,
                 .is_trusted = true,
                 .promise = {kEpoch, {}},
                 .logs_membership = true},
                now_) {}

  Requests Advance(Duration duration = {}) {
    now_ += duration;
    Requests requests;
    for (const ElectionMachine::Request& request : machine.Advance(now_)) {
      static constexpr std::array kNames = {"poll", "lease", "reserve", "stand", "seal"};
      std::visit(
          [&](const auto& value) {
            requests.emplace_back(kNames.at(request.index()));
            if constexpr (requires { value.member; }) requests.back() += " " + value.member.node;
          },
          request);
    }
    return requests;
  }
  Requests Grant(CopyId copy, bool is_trusted = true, PromiseReply promise = {kEpoch, {}}) {
    return AnswerPoll(copy, PollReply{Vote::kGrant, is_trusted, std::move(promise)});
  }
  Requests AnswerPoll(CopyId copy, Result<PollReply> result) {
    machine.HandlePollResult(copy, std::move(result));
    return Advance();
  }
  Requests AnswerLease(Status result = {}) {
    machine.HandleLeaseResult(std::move(result));
    return Advance();
  }
  Requests AnswerReservation() {
    machine.HandleReservationResult({});
    return Advance();
  }
  Requests Stand() {
    machine.HandleCandidacyResult({});
    return Advance();
  }
  Requests AnswerSeal(CopyId copy, Result<SealReply> result = MakeSealReply()) {
    machine.HandleSealResult(copy, std::move(result));
    return Advance();
  }
  // Runs a failover until the candidate has sealed itself without a reservation.
  void SealSelf(const std::vector<CopyId>& granting_copies = {kThird}) {
    Advance();
    for (const CopyId copy : granting_copies) Grant(copy);
    AnswerLease();
    ASSERT_THAT(Advance(kVetoTimeout), ElementsAre("stand"));
    ASSERT_THAT(Stand(), ElementsAre("seal n2"));
    AnswerSeal(kSelf);
  }
  std::string DescribeOutcome() const {
    const auto& outcome = machine.outcome();
    if (!outcome) return "none";
    if (const auto* error = std::get_if<Error>(&*outcome)) return error->message;
    const auto* recovery = std::get_if<ElectionMachine::RecoverLog>(&*outcome);
    return recovery != nullptr ? "recover from " + recovery->source.node : "report a rollback";
  }

 private:
  MonotonicTime now_;

 public:
  ElectionMachine machine;
};

TEST(ElectionMachineTest, TwoTrustedVotersElectWithoutAReservation) {
  Script script(MakeRecord());
  EXPECT_THAT(script.Advance(), ElementsAre("poll n1", "poll n3", "poll n4"));
  EXPECT_THAT(script.Grant(kThird, true, {Epoch{8}, {}}), ElementsAre("lease"));
  EXPECT_THAT(script.AnswerLease(), IsEmpty());
  EXPECT_THAT(script.Advance(kVetoTimeout), ElementsAre("stand"));
  EXPECT_THAT(script.Stand(), ElementsAre("seal n2"));
  EXPECT_THAT(script.AnswerSeal(kSelf), ElementsAre("seal n1", "seal n3"));
  script.AnswerSeal(kThird, MakeSealReply(true, 10));
  EXPECT_EQ(script.DescribeOutcome(), "recover from n3");
  const SealRequest& request = script.machine.seal_request();
  EXPECT_EQ(request.epoch, Epoch{9});
  EXPECT_EQ(request.unreserved_base_epoch, kEpoch);
  EXPECT_TRUE(IsUnreservedElection(request.election_id.value()));
}

TEST(ElectionMachineTest, NobodyIsSealedAfterAVetoOrWithoutALease) {
  for (const bool has_veto : {false, true}) {
    Script script(MakeRecord());
    script.Advance();
    script.Grant(kThird);
    EXPECT_THAT(has_veto ? script.AnswerPoll(kPrimary, PollReply{Vote::kVeto})
                         : script.AnswerLease(MakeTimeout()),
                IsEmpty());
    EXPECT_THAT(script.Advance(kVetoTimeout), IsEmpty());
    EXPECT_EQ(script.DescribeOutcome(), has_veto ? "n1 is leading the shard" : "timed out");
  }
}

TEST(ElectionMachineTest, ElectionAboveTheEpochOfAnUnseenRecoveryReserves) {
  Script script(MakeRecord());
  script.Advance();
  const Epoch announced_epoch = AnnounceRecovery(MakeRecord()).reserved_epoch;
  EXPECT_THAT(script.Grant(kThird, true, {announced_epoch, {}}), IsEmpty());
  EXPECT_THAT(script.Advance(kVetoTimeout), ElementsAre("reserve"));
}

TEST(ElectionMachineTest, ElectionReservesUnlessTheVotersAreTrustedAndCurrent) {
  ShardRecord below_level_5 = MakeRecord();
  below_level_5.node_count = 0;
  ShardRecord later = MakeRecord();
  later.change_count = 1;
  const std::vector<std::tuple<ShardRecord, bool, std::optional<LoggedMembership>>> cases = {
      {below_level_5, true, {}},
      {MakeRecord(2), true, {}},
      {AnnounceRecovery(MakeRecord()), true, {}},
      {MakeRecord(), false, {}},
      {MakeRecord(), true, MakeChange(MakeRecord(), 4)},
      {MakeRecord(), true, MakeChange(later, 3)}};
  for (const auto& [record, is_trusted, membership] : cases) {
    Script script(record);
    script.Advance();
    EXPECT_THAT(script.Grant(kThird, is_trusted, {kEpoch, membership}), IsEmpty());
    EXPECT_THAT(script.Grant(kPrimary, /*is_trusted=*/false), IsEmpty());
    EXPECT_THAT(script.Advance(kVetoTimeout), ElementsAre("reserve"));
    EXPECT_EQ(script.machine.seal_request().election_id.has_value(), record.node_count > 0);
  }
}

TEST(ElectionMachineTest, UnreservedSealFailsIfAVoterHasChangedSinceThePoll) {
  Script restarted(MakeRecord());
  restarted.SealSelf();
  restarted.AnswerSeal(kThird, MakeSealReply(false));
  EXPECT_EQ(restarted.DescribeOutcome(), "none");
  restarted.AnswerSeal(kPrimary, MakeTimeout());
  EXPECT_THAT(restarted.DescribeOutcome(), HasSubstr("the copies on n1 and n3 are silent"));

  Script changed(MakeRecord());
  changed.SealSelf();
  changed.AnswerSeal(kThird, MakeSealReply(true, 0, MakeChange(MakeRecord(), 2)));
  EXPECT_THAT(changed.DescribeOutcome(), HasSubstr("has logged a change of the voters"));
}

TEST(ElectionMachineTest, FourVotersNeedThree) {
  Script script(MakeRecord(4));
  script.SealSelf({kThird, kFourth});
  script.AnswerSeal(kPrimary);
  EXPECT_EQ(script.DescribeOutcome(), "none");
  script.AnswerSeal(kFourth, MakeSealReply(true, 10));
  EXPECT_EQ(script.DescribeOutcome(), "recover from n4");
}

TEST(ElectionMachineTest, HandoverWithoutEtcdSealsThePrimaryFirst) {
  Script script(MakeRecord(), ElectionKind::kTakeoverWithoutEtcd);
  script.Advance();
  EXPECT_THAT(script.AnswerPoll(kPrimary, PollReply{Vote::kVeto, true}), ElementsAre("lease"));
  EXPECT_THAT(script.AnswerLease(), ElementsAre("stand"));
  EXPECT_THAT(script.Stand(), ElementsAre("seal n1"));
  EXPECT_THAT(script.AnswerSeal(kPrimary), ElementsAre("seal n2"));
}

TEST(ElectionMachineTest, LearnerDoesNotSucceedAPrimaryThatItCannotSeal) {
  Script script(MakeRecord(), ElectionKind::kTakeover, kFourth);
  EXPECT_THAT(script.Advance(), ElementsAre("reserve"));
  script.AnswerReservation();
  EXPECT_THAT(script.Stand(), ElementsAre("seal n1"));
  script.AnswerSeal(kPrimary, MakeTimeout());
  for (const CopyId copy : {kFourth, kSelf, kThird}) script.AnswerSeal(copy);
  EXPECT_THAT(script.DescribeOutcome(), HasSubstr("a learner succeeds only"));
}

TEST(UnreservedElectionTest, ReservedSealCoversThePairOfTheReplicas) {
  const SealedMembers sealed = {{kPrimary, true}, {kSelf, false}};
  ShardRecord record = MakeRecord();
  EXPECT_FALSE(CheckSealRule(record, sealed));
  record.node_count = 0;
  EXPECT_TRUE(CheckSealRule(record, sealed));
}

TEST(UnreservedElectionTest, LateReservationReplacesOnlyAnEqualOrEarlierOne) {
  const ShardRecord base = MakeRecord();
  const Reservation reservation{Epoch{7}, MakeElectionId(2, /*is_reserved=*/false)};
  const auto reserve = [&](const ShardRecord& current) {
    return MakeLateReservation(base, current, reservation, kSelf);
  };
  const ShardRecord reserved = reserve(MakeReservedRecord(base, Epoch{7}, kThird, 77)).value();
  EXPECT_THAT(reserved.reservations, ElementsAre(base.reservations.front(), reservation));
  EXPECT_TRUE(HoldsReservation(reserved, Epoch{7}, kSelf));
  EXPECT_FALSE(reserve(MakeReservedRecord(base, Epoch{8}, kThird, 88)));
  EXPECT_FALSE(reserve(AnnounceRecovery(base)));
  EXPECT_FALSE(reserve(MakeRecord(4)));
  ShardRecord rolled_back = base;
  rolled_back.epoch = Epoch{4};
  EXPECT_FALSE(reserve(rolled_back));
}

TEST(UnreservedElectionTest, RestartedCopyAsksEveryMemberThatCouldKnowItsPromise) {
  const auto check = [](const ShardRecord& record, bool has_etcd, CopyId self,
                        const std::vector<CopyId>& replied_copies,
                        const std::optional<LoggedMembership>& membership = {}) {
    std::map<CopyId, PromiseReply> replies = {{self, {}}};
    for (const CopyId copy : replied_copies) replies[copy] = {kEpoch, membership};
    return CheckPromiseIsRestored(record, has_etcd, *record.FindMember(self), replies);
  };
  for (const bool has_etcd : {false, true}) {
    EXPECT_THAT(check(MakeRecord(), has_etcd, kSelf, {kPrimary}).error().message,
                HasSubstr("pinkv drain-node n3 --disk-lost"));
    EXPECT_TRUE(check(MakeRecord(), has_etcd, kSelf, {kPrimary, kThird}));
    EXPECT_EQ(check(MakeRecord(2), has_etcd, kSelf, {kPrimary}).has_value(), has_etcd);
    EXPECT_EQ(check(MakeRecord(), has_etcd, kFourth, {kPrimary}).has_value(), has_etcd);
    const LoggedMembership promotion = MakeChange(MakeRecord(), 4);
    EXPECT_FALSE(check(MakeRecord(), has_etcd, kSelf, {kPrimary, kThird}, promotion));
    EXPECT_TRUE(check(MakeRecord(), has_etcd, kSelf, {kPrimary, kThird, kFourth}, promotion));

    ShardRecord record = MakeRecord();
    record.members.push_back({.copy = CopyId{5}, .node = "n3"});
    EXPECT_TRUE(check(record, has_etcd, kSelf, {kPrimary}));
    EXPECT_FALSE(check(record, has_etcd, CopyId{5}, {kPrimary}));
    record.node_count = 0;
    EXPECT_EQ(check(record, has_etcd, kSelf, {}).has_value(), has_etcd);
  }
}

}  // namespace
}  // namespace pinkv
