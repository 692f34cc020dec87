#include "cluster/election/election.h"

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/logging.h"
#include "cluster/election/activation.h"
#include "cluster/election/serving_lease.h"
#include "cluster/membership/domain_rule.h"
#include "cluster/membership/log_copy.h"
#include "cluster/membership/log_rollback.h"
#include "cluster/membership/logged_membership.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

// Each round of requests for stored votes lasts kPeerTimeout at most.
constexpr int kMaxVoteRoundCount = 5;

class Election {
 public:
  Election(RoleManager& role_manager, ElectionKind kind, const CandidateState& candidate)
      : role_manager_(role_manager),
        context_(role_manager.context()),
        metadata_(role_manager.metadata()),
        base_(metadata_.versioned_record()),
        logs_membership_(candidate.logs_membership),
        machine_(base_.record, kind, candidate, context_.runtime.Now()),
        has_result_(context_.runtime) {}

  Task<Status> Run() {
    CO_RETURN_IF_ERROR(co_await RunUnlessLogStalls(SealAndRecover()));
    co_return co_await ActivateEpoch(
        role_manager_,
        {machine_.reserved_record(), machine_.GetSealedMembers(), machine_.GetPreviousPrimary(),
         logs_membership_, machine_.seal_request().unreserved_base_epoch.has_value()});
  }

 private:
  using Machine = ElectionMachine;

  // A candidate vetoes every other one, so it must not wait for a hung disk.
  Task<Status> RunUnlessLogStalls(Task<Status> step) {
    const auto detect_stall = [&]() -> Task<Status> {
      while (!role_manager_.is_log_stalled()) co_await role_manager_.role_changed().Wait();
      co_return MakeError(ErrorCode::kTimeout, "the local log has not become durable for {} ms",
                          kLogStallTimeout / 1ms);
    };
    co_return co_await Race(context_.runtime, std::move(step), detect_stall());
  }

  Task<Status> SealAndRecover() {
    Machine::Outcome outcome = co_await RunMachine();
    co_return co_await std::visit([&](auto& action) { return Perform(std::move(action)); },
                                  outcome);
  }

  Task<Machine::Outcome> RunMachine() {
    TaskScope scope(context_.runtime);
    const auto run_request = [&](Machine::Request request) -> Task<> {
      co_await std::visit([&](auto& action) { return Perform(std::move(action)); }, request);
      has_result_.NotifyAll();
    };
    while (true) {
      const MonotonicTime now = context_.runtime.Now();
      for (Machine::Request& request : machine_.Advance(now)) {
        scope.Spawn(run_request(std::move(request)));
      }
      if (machine_.outcome()) co_return *machine_.outcome();
      co_await has_result_.Wait(machine_.GetDeadline(now));
    }
  }

  template <typename Reply>
  Task<Result<Reply>> CallMember(Member member, MembershipRequest request) {
    co_return co_await context_.peers.Call<Reply>(member.GetPeerAddress(), PeerService::kMembership,
                                                  request, kPeerTimeout);
  }

  Task<Result<PollReply>> RequestPreVote(Member member, PollRequest request) {
    CO_ASSIGN_OR_RETURN(PollReply reply, co_await CallMember<PollReply>(member, request));
    if (reply.promise) {
      CO_RETURN_IF_ERROR(
          metadata_.incarnations().AcceptMessage(member.copy, reply.promise->incarnations));
    }
    co_return reply;
  }

  Task<> Perform(Machine::SendPoll action) {
    machine_.HandlePollResult(action.member.copy,
                              co_await RequestPreVote(action.member, action.request));
    if (const auto is_shared = machine_.IsSuspicionShared()) {
      role_manager_.set_suspicion_shared(*is_shared);
    }
  }

  Task<> Perform(Machine::ObtainLease /*action*/) {
    context_.runtime.ReachProbe("failover.obtaining_lease");
    lease_start_time_ = context_.runtime.Now();
    machine_.HandleLeaseResult(
        co_await ConfirmEpochIsUnfenced(context_, metadata_, base_.record.epoch));
  }

  Task<> Perform(Machine::ReserveEpoch /*action*/) {
    context_.runtime.ReachProbe("failover.reserving");
    lease_start_time_ = context_.runtime.Now();
    Status reserved = co_await metadata_.Swap(machine_.reserved_record(), base_.revision);
    if (!reserved && reserved.error().code == ErrorCode::kConflict) {
      if (Status refreshed = co_await metadata_.Refresh(); !refreshed) reserved = refreshed;
    }
    machine_.HandleReservationResult(std::move(reserved));
  }

  Task<Result<SealReply>> SealMember(Member member, SealRequest request) {
    if (member.copy == context_.self.copy) co_return co_await role_manager_.Seal(request);
    CO_ASSIGN_OR_RETURN(SealReply reply, co_await CallMember<SealReply>(member, request));
    CO_RETURN_IF_ERROR(metadata_.incarnations().AcceptMessage(member.copy, reply.incarnations));
    co_return reply;
  }

  Task<> Perform(Machine::SendSeal action) {
    machine_.HandleSealResult(action.member.copy,
                              co_await SealMember(action.member, action.request));
  }

  Task<> Perform(Machine::BeginCandidacy /*action*/) {
    const SealRequest& request = machine_.seal_request();
    if (request.unreserved_base_epoch && metadata_.versioned_record().revision != base_.revision) {
      machine_.HandleCandidacyResult(
          MakeError(ErrorCode::kConflict, "the shard's record has changed since the poll"));
      co_return;
    }
    role_manager_.BeginCandidacy(request, lease_start_time_);
    LogInfo("{}: {} epoch {}", context_.GetName(),
            request.unreserved_base_epoch ? "stands for" : "reserved", request.epoch);
    context_.runtime.ReachProbe(request.unreserved_base_epoch ? "failover.standing_unreserved"
                                                              : "failover.reserved");
    machine_.HandleCandidacyResult({});
  }

  // This second seal is separate, because the first may need a member whose disk hangs.
  Task<Status> StoreVotes(SealRequest request) {
    request.stores_vote = true;
    std::set<CopyId> stored_copies;
    for (int round = 1;; ++round) {
      const Status status = co_await RequestStoredVotes(request, stored_copies);
      // A slow disk would be as slow for the next election, whereas this vote is being written.
      if (status || status.error().code != ErrorCode::kTimeout || round == kMaxVoteRoundCount ||
          !stored_copies.contains(context_.self.copy)) {
        co_return status;
      }
    }
  }

  // Adds to `stored_copies`. Fails with kTimeout only if a sealed member has timed out, and none
  // has refused. A refusal ends a later round at once, because that member may accept the next
  // epoch.
  Task<Status> RequestStoredVotes(SealRequest request, std::set<CopyId>& stored_copies) {
    const SealedMembers sealed = machine_.GetSealedMembers();
    std::vector<std::string> errors;
    const bool is_later_round = !stored_copies.empty();
    bool has_timeout = false;
    bool has_refusal = false;
    size_t pending_count = 0;
    const auto store_vote = [&](Member member) -> Task<> {
      const auto reply =
          co_await WithTimeout(context_.runtime, kPeerTimeout, SealMember(member, request));
      if (reply) {
        stored_copies.insert(member.copy);
      } else {
        errors.push_back(fmt::format("the request to {} failed: {}", member.node, reply.error()));
        has_timeout |= reply.error().code == ErrorCode::kTimeout && sealed.contains(member.copy);
        has_refusal |= reply.error().code == ErrorCode::kConflict;
      }
      --pending_count;
      has_result_.NotifyAll();
    };
    TaskScope scope(context_.runtime);
    for (const Member& member : base_.record.members) {
      if ((HasRole(GetConfiguration(base_.record), member.copy) || sealed.contains(member.copy)) &&
          !stored_copies.contains(member.copy)) {
        ++pending_count;
        scope.Spawn(store_vote(member));
      }
    }
    while (!AreStoredVotesSufficient(base_.record, stored_copies)) {
      if (pending_count == 0 || (has_refusal && is_later_round)) {
        co_return MakeError(
            has_timeout && !has_refusal ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
            "too few members have stored their votes: {}", fmt::join(errors, "; "));
      }
      co_await has_result_.Wait();
    }
    co_return {};
  }

  Task<Status> Perform(Machine::RecoverLog action) {
    context_.runtime.ReachProbe("failover.sealed");
    CO_RETURN_IF_ERROR(CheckLogIsNotRolledBack(*context_.cluster.view(), base_.record,
                                               action.log.end.epoch, action.log.end.address));
    const SealRequest& request = machine_.seal_request();
    if (NeedsStoredVotes(base_.record, request.epoch, !request.unreserved_base_epoch,
                         machine_.GetSealedMembers())) {
      CO_RETURN_IF_ERROR(co_await StoreVotes(request));
    }
    const Store& store = context_.store;
    if (logs_membership_ &&
        FindCommonPrefix(store.log().history(), action.log.history) < store.log().end().address) {
      CO_RETURN_IF_ERROR(
          co_await metadata_.ConfirmReservation(machine_.reserved_record().reservations.back()));
    }
    if (action.log.end != store.log().end()) {
      CO_RETURN_IF_ERROR(
          co_await FetchLog(context_, request.epoch, action.source.GetPeerAddress(), action.log));
    }
    if (const auto& failure = store.failure()) co_return std::unexpected(*failure);
    co_return {};
  }

  Task<Status> Perform(Machine::ReportRollback action) {
    context_.runtime.ReachProbe("failover.rollback_detected");
    CO_RETURN_IF_ERROR(co_await metadata_.ReportRollback(std::move(action.membership)));
    co_return MakeError(ErrorCode::kConflict, "etcd has lost writes: {}", action.evidence);
  }

  static Task<Status> Perform(Error error) { co_return std::unexpected(std::move(error)); }

  RoleManager& role_manager_;
  CopyContext& context_;
  ShardMetadata& metadata_;
  Versioned<ShardRecord> base_;
  bool logs_membership_;
  ElectionMachine machine_;
  Notifier has_result_;
  MonotonicTime lease_start_time_;
};

Task<Result<PollReply>> PollMember(CopyContext& context, const Member& member, Duration timeout) {
  co_return co_await context.peers.Call<PollReply>(
      member.GetPeerAddress(), PeerService::kMembership, MembershipRequest(PollRequest{}), timeout);
}

// etcd may not have the primary that this copy follows yet.
ShardRecord GetRecordWithCurrentPrimary(const RoleManager& role_manager) {
  ShardRecord record = role_manager.metadata().record();
  if (const Replica* replica = role_manager.replica()) record.primary = replica->primary().copy;
  return record;
}

}  // namespace

Task<Status> PrepareTakeover(RoleManager& role_manager, TaskScope& scope) {
  CopyContext& context = role_manager.context();
  const ShardRecord record = GetRecordWithCurrentPrimary(role_manager);
  std::optional<PeerAddress> primary;
  for (const Member& member : record.members) {
    if (member.copy == record.primary) {
      primary = member.GetPeerAddress();
    } else if (member.copy != context.self.copy) {
      scope.Spawn(
          context.peers.PrepareConnection(member.GetPeerAddress(), PeerService::kLogStream));
      // A learner and the primary are no quorum, so the seal waits for a voter too.
      if (IsLearnerCandidate(record, context.self.copy)) {
        scope.Spawn(
            context.peers.PrepareConnection(member.GetPeerAddress(), PeerService::kMembership));
      }
    }
  }
  // For SelectTakeoverKind, the seal, the end of the log, and the new epoch's stream.
  static constexpr std::array kServices = {PeerService::kMembership, PeerService::kMembership,
                                           PeerService::kMembership, PeerService::kLogStream};
  const auto connect = [&](size_t index) -> Task<Status> {
    if (primary) co_await context.peers.PrepareConnection(*primary, kServices.at(index));
    co_return {};
  };
  co_return co_await RunConcurrently(context.runtime, kServices.size(), kServices.size(), connect);
}

Task<bool> CanElectWithoutPrimary(CopyContext& context, ShardRecord record,
                                  bool has_caught_up_since_restart) {
  SealedMembers sealed = {{context.self.copy, has_caught_up_since_restart}};
  ShardRecord activated = record;
  for (Member& member : activated.members) {
    const bool was_voter = std::exchange(member.is_voter, member.copy == context.self.copy);
    if (member.copy == record.primary || member.copy == context.self.copy) continue;
    const auto reply = co_await PollMember(context, member, kPeerTimeout);
    if (!reply) continue;
    if (was_voter || member.copy == record.witness)
      sealed[member.copy] = reply->has_caught_up_since_restart;
    // An untrusted member that still follows the primary should catch up first.
    member.is_voter = reply->has_caught_up_since_restart || reply->vote == Vote::kGrant;
  }
  const ClusterView& view = *context.cluster.view();
  if (std::ranges::count_if(activated.members, &Member::is_voter) < 2 ||
      !CheckElectionRule(record, sealed, view.IsFormatLevel5Enabled())) {
    co_return false;
  }
  const auto placement = view.placements.find(context.shard);
  co_return placement != view.placements.end() &&
      !ReducesVotersToOneHost(view, placement->second.record, record, activated);
}

Task<Result<ElectionKind>> SelectTakeoverKind(RoleManager& role_manager, Duration timeout) {
  CopyContext& context = role_manager.context();
  const ShardRecord record = GetRecordWithCurrentPrimary(role_manager);
  const Member* primary = record.FindMember(record.primary);
  if (primary == nullptr) co_return ElectionKind::kTakeover;
  const auto reply = co_await PollMember(context, *primary, timeout);
  if (reply) co_return ElectionKind::kTakeover;
  if (!IsLearnerCandidate(record, context.self.copy) &&
      co_await CanElectWithoutPrimary(context, record, role_manager.is_trusted())) {
    co_return ElectionKind::kTakeoverWithoutPrimary;
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "the election needs the copy on {}, which does not answer: {}", primary->node,
                      reply.error());
}

Task<Status> RunElection(RoleManager& role_manager, ElectionKind kind) {
  CopyContext& context = role_manager.context();
  CO_RETURN_IF_ERROR(role_manager.metadata().incarnations().CheckNotReplaced());
  CO_ASSIGN_OR_RETURN(PromiseReply promise, role_manager.DescribePromise());
  if (const Primary* primary = role_manager.primary()) {
    promise.promise = std::max(promise.promise, primary->latest_member_promise());
  }
  Election election(role_manager, kind,
                    {.copy = context.self.copy,
                     .is_trusted = role_manager.is_trusted(),
                     .promise = std::move(promise),
                     .logs_membership = role_manager.metadata().IsMembershipLogged(),
                     .random_bits = context.runtime.GetRandom()});
  co_return co_await election.Run();
}

}  // namespace pinkv
