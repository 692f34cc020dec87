#include "cluster/election/election_machine.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/membership/recovery_fence.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

Epoch FindNextEpoch(const ShardRecord& base, const CandidateState& candidate,
                    const std::map<CopyId, PollReply>& poll_replies) {
  Epoch epoch = std::max(base.reserved_epoch, candidate.promise.promise);
  for (const auto& [copy, reply] : poll_replies) {
    if (reply.promise) epoch = std::max(epoch, reply.promise->promise);
  }
  return {epoch.value + 1};
}

}  // namespace

ElectionMachine::ElectionMachine(ShardRecord base, ElectionKind kind, CandidateState candidate,
                                 MonotonicTime now)
    : base_(std::move(base)),
      kind_(kind),
      candidate_(std::move(candidate)),
      veto_deadline_(now + kVetoTimeout) {}

void ElectionMachine::HandlePollResult(CopyId copy, Result<PollReply> result) {
  if (phase_ != Phase::kPolling) return;
  pending_polls_.erase(copy);
  if (result) {
    poll_replies_.emplace(copy, std::move(*result));
  } else {
    request_errors_.emplace(copy, std::move(result).error());
  }
}

void ElectionMachine::HandleLeaseResult(Status result) { lease_result_ = std::move(result); }

void ElectionMachine::HandleReservationResult(Status result) {
  reservation_result_ = std::move(result);
}

void ElectionMachine::HandleCandidacyResult(Status result) {
  candidacy_result_ = std::move(result);
}

void ElectionMachine::HandleSealResult(CopyId copy, Result<SealReply> result) {
  if (phase_ == Phase::kFinished) return;
  pending_seals_.erase(copy);
  if (result) {
    seal_replies_.emplace(copy, std::move(*result));
  } else {
    request_errors_.emplace(copy, std::move(result).error());
  }
}

std::vector<ElectionMachine::Request> ElectionMachine::Advance(MonotonicTime now) {
  if (phase_ == Phase::kStarting) Start();
  if (phase_ == Phase::kPolling) EvaluatePoll(now);
  if (phase_ == Phase::kAwaitingLease && lease_result_) RequestCandidacy(*lease_result_);
  if (phase_ == Phase::kReserving && reservation_result_) RequestCandidacy(*reservation_result_);
  if (phase_ == Phase::kBeginningCandidacy && candidacy_result_) BeginSeal();
  if (phase_ == Phase::kSealingPrimary && pending_seals_.empty()) {
    phase_ = Phase::kSealingSelf;
    RequestSeal(*base_.FindMember(candidate_.copy));
  }
  if (phase_ == Phase::kSealingSelf && pending_seals_.empty()) {
    phase_ = Phase::kSealingOthers;
    if (auto failure = request_errors_.extract(candidate_.copy)) Abort(failure.mapped());
  }
  if (phase_ == Phase::kSealingOthers) EvaluateSeal();
  return std::exchange(requests_, {});
}

MonotonicTime ElectionMachine::GetDeadline(MonotonicTime now) const {
  return phase_ == Phase::kPolling && now < veto_deadline_ ? veto_deadline_ : kNoDeadline;
}

std::optional<bool> ElectionMachine::IsSuspicionShared() const {
  if (kind_ != ElectionKind::kFailover || (poll_replies_.empty() && !pending_polls_.empty())) {
    return std::nullopt;
  }
  return !poll_replies_.empty() && std::ranges::all_of(poll_replies_, [](const auto& entry) {
    return entry.second.vote == Vote::kGrant;
  });
}

SealedMembers ElectionMachine::GetSealedMembers() const {
  SealedMembers sealed;
  for (const auto& [copy, reply] : seal_replies_) sealed[copy] = reply.has_caught_up_since_restart;
  return sealed;
}

CopyId ElectionMachine::GetPreviousPrimary() const {
  const std::optional<LoggedMembership>& logged = candidate_.promise.membership;
  const bool is_unrecorded =
      logged && logged->epoch > base_.epoch && !IsLearnerCandidate(base_, candidate_.copy);
  return is_unrecorded ? logged->primary : base_.primary;
}

void ElectionMachine::Start() {
  if (base_.FindMember(candidate_.copy) == nullptr ||
      (IsLearnerCandidate(base_, candidate_.copy) && kind_ != ElectionKind::kTakeover)) {
    return Abort(
        {ErrorCode::kConflict, "only a voter can become primary without the primary's request"});
  }
  if (kind_ != ElectionKind::kFailover &&
      (kind_ != ElectionKind::kTakeoverWithoutEtcd || !AllowsUnreservedElections(base_))) {
    return RequestReservation();
  }
  phase_ = Phase::kPolling;
  PollRequest request;
  if (HasLoggedMembership(base_)) request.needs_promise = true;
  for (const Member& member : base_.members) {
    if (member.copy == candidate_.copy) continue;
    pending_polls_.insert(member.copy);
    requests_.emplace_back(SendPoll{member, request});
  }
}

// A denial soon becomes outdated, so the poll is repeated instead of awaiting silent members.
void ElectionMachine::EvaluatePoll(MonotonicTime now) {
  const bool is_failover = kind_ == ElectionKind::kFailover;
  const Status votes = is_failover ? CountVotes() : Status{};
  const Status unreserved = CheckUnreserved();
  if (votes && unreserved && !std::exchange(has_requested_lease_, true)) {
    requests_.emplace_back(ObtainLease{});
  }
  const bool has_denial = std::ranges::any_of(
      poll_replies_, [](const auto& entry) { return entry.second.vote == Vote::kDeny; });
  const bool is_decided =
      !is_failover ? unreserved.has_value()
      : votes      ? now >= veto_deadline_
              : votes.error().code == ErrorCode::kConflict || (has_denial && now >= veto_deadline_);
  if (!is_decided && !pending_polls_.empty()) return;
  if (!votes) return Abort(votes.error());
  request_errors_.clear();
  if (!unreserved) return RequestReservation();
  phase_ = Phase::kAwaitingLease;
  ChooseEpoch(/*is_reserved=*/false);
}

SealedMembers ElectionMachine::GetGrantingMembers() const {
  SealedMembers granted = {{candidate_.copy, candidate_.is_trusted}};
  for (const auto& [copy, reply] : poll_replies_) {
    if (reply.vote == Vote::kGrant || kind_ != ElectionKind::kFailover) {
      granted[copy] = reply.has_caught_up_since_restart;
    }
  }
  return granted;
}

// Succeeds if the members that would accept a new primary could complete an election.
Status ElectionMachine::CountVotes() const {
  for (const auto& [copy, reply] : poll_replies_) {
    if (reply.vote != Vote::kVeto) continue;
    return MakeError(ErrorCode::kConflict, "{} is leading the shard", base_.FindMember(copy)->node);
  }
  const SealedMembers granted = GetGrantingMembers();
  RETURN_IF_ERROR(CheckElectionRule(base_, granted, candidate_.logs_membership));
  if (granted.size() < 2) {
    return MakeError(ErrorCode::kUnavailable, "no second copy is available for a new epoch");
  }
  return {};
}

// Whether the poll shows that the seal would succeed without a reservation.
Status ElectionMachine::CheckUnreserved() const {
  RETURN_IF_ERROR(CheckUnreservedSealRule(base_, GetGrantingMembers()));
  // A member may have promised the epoch of a recovery that `base_` does not show.
  if (const Epoch epoch = FindNextEpoch(base_, candidate_, poll_replies_);
      epoch >= ChooseRecoveryEpoch(base_)) {
    return MakeError(ErrorCode::kUnavailable, "no recovery would end an unreserved epoch {}",
                     epoch);
  }
  if (const auto& membership = candidate_.promise.membership) {
    RETURN_IF_ERROR(CheckVotersAreCurrent(base_, *membership));
  }
  for (const auto& [copy, reply] : poll_replies_) {
    if (!reply.promise || !reply.promise->membership) continue;
    RETURN_IF_ERROR(CheckVotersAreCurrent(base_, *reply.promise->membership));
  }
  return {};
}

void ElectionMachine::ChooseEpoch(bool is_reserved) {
  const Epoch epoch = FindNextEpoch(base_, candidate_, poll_replies_);
  const uint64_t election_id =
      candidate_.logs_membership ? MakeElectionId(candidate_.random_bits, is_reserved) : 0;
  reserved_record_ = MakeReservedRecord(base_, epoch, candidate_.copy, election_id);
  seal_request_ = {epoch};
  if (HasLoggedMembership(base_)) seal_request_.election_id = election_id;
  if (!is_reserved) seal_request_.unreserved_base_epoch = base_.epoch;
}

// The swap proves that base_ is the active configuration, and freezes its voters.
void ElectionMachine::RequestReservation() {
  ChooseEpoch(/*is_reserved=*/true);
  // No restarted copy asks a learner for its promise, so any later election must supersede it.
  if (IsLearnerCandidate(base_, candidate_.copy) &&
      seal_request_.epoch.value != base_.epoch.value + 1) {
    return Abort(
        {ErrorCode::kConflict, fmt::format("another election has followed epoch {}", base_.epoch)});
  }
  phase_ = Phase::kReserving;
  requests_.emplace_back(ReserveEpoch{});
}

void ElectionMachine::RequestCandidacy(const Status& permission) {
  if (!permission) return Abort(permission.error());
  phase_ = Phase::kBeginningCandidacy;
  requests_.emplace_back(BeginCandidacy{});
}

void ElectionMachine::BeginSeal() {
  if (!*candidacy_result_) return Abort(candidacy_result_->error());
  phase_ = Phase::kSealingPrimary;
  if (kind_ != ElectionKind::kTakeover && kind_ != ElectionKind::kTakeoverWithoutEtcd) return;
  const Member* primary = base_.FindMember(GetPreviousPrimary());
  if (primary != nullptr && primary->copy != candidate_.copy) RequestSeal(*primary);
}

void ElectionMachine::RequestSeal(const Member& member) {
  if (!asked_copies_.insert(member.copy).second) return;
  pending_seals_.insert(member.copy);
  requests_.emplace_back(SendSeal{member, seal_request_});
}

void ElectionMachine::EvaluateSeal() {
  std::vector<VoterConfiguration> pending;
  for (const auto& [copy, reply] : seal_replies_) {
    if (!reply.membership) continue;
    if (!is_reserved()) {
      const Status status = CheckVotersAreCurrent(base_, *reply.membership);
      if (!status) return Abort(status.error());
    } else if (auto evidence = FindRollbackEvidence(base_, *reply.membership)) {
      return Finish(ReportRollback{*reply.membership, std::move(*evidence)});
    } else if (IsPending(base_, *reply.membership)) {
      pending.push_back(GetConfiguration(*reply.membership));
    }
  }
  for (const Member& member : base_.members) {
    const auto has_role = [&](const VoterConfiguration& configuration) {
      return HasRole(configuration, member.copy);
    };
    if (has_role(GetConfiguration(base_)) || std::ranges::any_of(pending, has_role) ||
        std::ranges::count(base_.successions, member.copy, &Succession::copy) > 0) {
      RequestSeal(member);
    }
  }
  const Status status = CheckSeal(pending);
  if (status) return ChooseLog();
  if (pending_seals_.empty()) Abort(status.error());
}

Status ElectionMachine::CheckSeal(const std::vector<VoterConfiguration>& pending) const {
  const SealedMembers sealed = GetSealedMembers();
  if (!is_reserved()) return CheckUnreservedSealRule(base_, sealed);
  // The other voters could forget a learner's seal in a restart without etcd.
  if (IsLearnerCandidate(base_, candidate_.copy) && !sealed.contains(base_.primary)) {
    return MakeError(ErrorCode::kUnavailable, "a learner succeeds only a primary that it seals");
  }
  return CheckElectionRule(base_, sealed, candidate_.logs_membership, pending);
}

void ElectionMachine::ChooseLog() {
  // A voter is the better source: a learner's log may begin later.
  const auto& [copy, highest] =
      *std::ranges::max_element(seal_replies_, {}, [&](const auto& entry) {
        return std::tuple(entry.second.end, base_.FindMember(entry.first)->is_voter);
      });
  if (highest.end.epoch >= seal_request_.epoch) {
    return Abort(
        {ErrorCode::kConflict, fmt::format("a log already contains epoch {}", highest.end.epoch)});
  }
  Finish(RecoverLog{*base_.FindMember(copy), highest});
}

void ElectionMachine::Finish(Outcome outcome) {
  phase_ = Phase::kFinished;
  outcome_ = std::move(outcome);
}

void ElectionMachine::Abort(Error error) {
  for (const auto& [copy, request_error] : request_errors_) {
    error.message +=
        fmt::format("; the request to {} failed: {}", base_.FindMember(copy)->node, request_error);
  }
  Finish(std::move(error));
}

}  // namespace pinkv
