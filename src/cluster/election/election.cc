#include "cluster/election/election.h"

#include "base/logging.h"
#include "cluster/election/handover.h"
#include "cluster/membership/domain_rule.h"
#include "cluster/membership/log_copy.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

constexpr int kMaxActivationAttempts = 4;
// How long clients wait for the activation before the candidate serves provisionally.
constexpr Duration kProvisionalDelay = 200ms;
constexpr Duration kActivationRetryDelay = 500ms;

// Concurrent requests to members, and their replies so far.
template <typename Reply>
class Broadcast {
 public:
  explicit Broadcast(CopyContext& context)
      : context_(context), call_finished_(context.runtime), scope_(context.runtime) {}

  void Send(const Member& member, MembershipRequest request) {
    ++pending_count_;
    scope_.Spawn(Call(member, request));
  }

  std::map<CopyId, Reply>& replies() { return replies_; }
  bool is_finished() const { return pending_count_ == 0; }
  Notifier& call_finished() { return call_finished_; }

  // Appends the errors of the failed requests to the error of `status`, if any.
  Status AppendCallErrors(Status status) const {
    if (status) return status;
    for (const auto& [node, error] : errors_) {
      status.error().message += fmt::format("; the request to {} failed: {}", node, error);
    }
    return status;
  }

 private:
  Task<> Call(Member member, MembershipRequest request) {
    auto reply = co_await context_.peers.Call<Reply>(
        member.GetPeerAddress(), PeerService::kMembership, request, kPeerTimeout);
    if (reply) {
      replies_.emplace(member.copy, std::move(*reply));
    } else {
      errors_.emplace(member.node, std::move(reply).error());
    }
    --pending_count_;
    call_finished_.NotifyAll();
  }

  CopyContext& context_;
  std::map<CopyId, Reply> replies_;
  std::map<std::string, Error> errors_;
  size_t pending_count_ = 0;
  Notifier call_finished_;
  TaskScope scope_;
};

class Election {
 public:
  Election(RoleManager& role_manager, ElectionKind kind)
      : role_manager_(role_manager),
        context_(role_manager.context()),
        metadata_(role_manager.metadata()),
        self_(context_.self.copy),
        kind_(kind),
        base_(metadata_.versioned_record()) {}

  Task<Status> Run() {
    const Member* member = base_.record.FindMember(self_);
    if (member == nullptr || (!member->is_voter && base_.record.epoch != Epoch{})) {
      co_return MakeError(ErrorCode::kConflict, "only a voter can become primary");
    }
    if (kind_ == ElectionKind::kFailover) CO_RETURN_IF_ERROR(co_await PollMembers());
    CO_RETURN_IF_ERROR(co_await ReserveEpoch());
    context_.runtime.ReachProbe("failover.reserved");
    CO_RETURN_IF_ERROR(co_await RunUnlessLogStalls(SealVoters()));
    context_.runtime.ReachProbe("failover.sealed");
    CO_RETURN_IF_ERROR(co_await RunUnlessLogStalls(RecoverHighestLog()));
    Primary& primary = role_manager_.BecomePrimary();
    context_.runtime.ReachProbe("failover.recovered");
    const Status activated = co_await Activate(primary);
    if (!activated) role_manager_.StepDown();
    co_return activated;
  }

 private:
  // A candidate vetoes every other one, so it must not wait for a hung disk.
  Task<Status> RunUnlessLogStalls(Task<Status> step) {
    const auto detect_stall = [&]() -> Task<Status> {
      while (!role_manager_.is_log_stalled()) co_await role_manager_.role_changed().Wait();
      co_return MakeError(ErrorCode::kTimeout, "the local log has not become durable for {} ms",
                          kLogStallTimeout / 1ms);
    };
    co_return co_await Race(context_.runtime, std::move(step), detect_stall());
  }

  // Succeeds if the members that would accept a new primary could complete an election.
  Status CountVotes(const std::map<CopyId, PollReply>& replies) const {
    SealedMembers granted = {{self_, role_manager_.has_caught_up_since_restart()}};
    for (const auto& [copy, reply] : replies) {
      if (reply.vote == Vote::kVeto) {
        return MakeError(ErrorCode::kConflict, "{} is leading the shard",
                         base_.record.FindMember(copy)->node);
      }
      if (reply.vote == Vote::kGrant) granted[copy] = reply.has_caught_up_since_restart;
    }
    RETURN_IF_ERROR(CheckSealRule(base_.record, granted));
    if (granted.size() < 2) {
      return MakeError(ErrorCode::kUnavailable, "no second copy is available for a new epoch");
    }
    return {};
  }

  Task<Status> PollMembers() {
    Broadcast<PollReply> poll(context_);
    for (const Member& member : base_.record.members) {
      if (member.copy != self_) poll.Send(member, PollRequest{});
    }
    const MonotonicTime veto_deadline = context_.runtime.Now() + kVetoTimeout;
    while (true) {
      const Status result = CountVotes(poll.replies());
      if (!poll.replies().empty() || poll.is_finished()) {
        role_manager_.set_suspicion_shared(
            !poll.replies().empty() && std::ranges::all_of(poll.replies(), [](const auto& entry) {
              return entry.second.vote == Vote::kGrant;
            }));
      }
      const bool is_decided = result ? context_.runtime.Now() >= veto_deadline
                                     : result.error().code == ErrorCode::kConflict ||
                                           HasDenial(poll.replies(), veto_deadline);
      if (is_decided || poll.is_finished()) co_return poll.AppendCallErrors(result);
      co_await poll.call_finished().WaitFor(kHeartbeatInterval);
    }
  }

  // A denial soon becomes outdated, so the poll is repeated instead of awaiting silent members.
  bool HasDenial(const std::map<CopyId, PollReply>& replies, MonotonicTime veto_deadline) const {
    return context_.runtime.Now() >= veto_deadline &&
           std::ranges::any_of(replies,
                               [](const auto& entry) { return entry.second.vote == Vote::kDeny; });
  }

  // The swap proves that base_ is the active configuration, and freezes its voters.
  Task<Status> ReserveEpoch() {
    ShardRecord record = base_.record;
    epoch_ = Epoch{std::max(record.reserved_epoch, role_manager_.promised_epoch()).value + 1};
    record.reserved_epoch = epoch_;
    record.reserved_by = self_;
    context_.runtime.ReachProbe("failover.reserving");
    const Status reserved = co_await metadata_.Swap(std::move(record), base_.revision);
    if (reserved) {
      role_manager_.RecordReservation(epoch_);
      LogInfo("{}: reserved epoch {}", context_.GetName(), epoch_);
    } else if (reserved.error().code == ErrorCode::kConflict) {
      CO_RETURN_IF_ERROR(co_await metadata_.Refresh());
    }
    co_return reserved;
  }

  SealedMembers GetSealedMembers() const {
    SealedMembers sealed;
    for (const auto& [copy, reply] : seal_replies_)
      sealed[copy] = reply.has_caught_up_since_restart;
    return sealed;
  }

  Task<Status> SealVoters() {
    Broadcast<SealReply> seal(context_);
    const Member* primary = base_.record.FindMember(base_.record.primary);
    if (kind_ == ElectionKind::kTakeover && primary != nullptr && primary->copy != self_) {
      seal.Send(*primary, SealRequest{epoch_});
      co_await seal.call_finished().Wait();
    }
    CO_ASSIGN_OR_RETURN(seal_replies_[self_], co_await role_manager_.Seal(epoch_));
    for (const Member& member : base_.record.members) {
      if (member.is_voter && member.copy != self_ && !seal.replies().contains(member.copy)) {
        seal.Send(member, SealRequest{epoch_});
      }
    }
    while (true) {
      seal_replies_.merge(seal.replies());
      const Status result = CheckSealRule(base_.record, GetSealedMembers());
      if (result || seal.is_finished()) co_return seal.AppendCallErrors(result);
      co_await seal.call_finished().Wait();
    }
  }

  Task<Status> RecoverHighestLog() {
    const auto& [copy, highest] = *std::ranges::max_element(
        seal_replies_, {}, [](const auto& entry) { return entry.second.end; });
    if (highest.end.epoch >= epoch_) {
      co_return MakeError(ErrorCode::kConflict, "a log already contains epoch {}",
                          highest.end.epoch);
    }
    if (highest.end != context_.store.log().end()) {
      CO_RETURN_IF_ERROR(co_await FetchLog(
          context_, epoch_, base_.record.FindMember(copy)->GetPeerAddress(), highest));
    }
    if (const auto& failure = context_.store.failure()) co_return std::unexpected(*failure);
    co_return {};
  }

  ShardRecord PlanActivation(const std::set<CopyId>& holders) const {
    return MakeActivatedRecord(metadata_.record(), epoch_, self_, GetSealedMembers(), holders);
  }

  ShardRecord PlanActivationWithDemotions(const std::set<CopyId>& holders) const {
    ShardRecord activated = PlanActivation(holders);
    const std::set<CopyId> demoted_voters =
        FindAwaitedRemoteVoters(*context_.cluster.view(), activated, holders);
    for (Member& member : activated.members) {
      if (demoted_voters.contains(member.copy)) member.is_voter = false;
    }
    return activated;
  }

  bool CanActivate(const std::set<CopyId>& holders, bool may_demote_remote_voters) const {
    return !holders.empty() &&
           (may_demote_remote_voters ||
            FindAwaitedRemoteVoters(*context_.cluster.view(), PlanActivation(holders), holders)
                .empty()) &&
           !ReducesVotersToOneHost(*context_.cluster.view(), metadata_.placement(),
                                   metadata_.record(), PlanActivationWithDemotions(holders));
  }

  // Activation promotes its holders, so one that would share this copy's host or zone is used only
  // as the last resort. So are holders that are all in this copy's zone, if a voter is in another.
  std::set<CopyId> FindPreferredHolders(const Primary& primary) const {
    std::set<CopyId> holders = primary.ListReplicasWithEpochRecord();
    if (holders.empty()) return holders;
    const ShardRecord activated = PlanActivation(holders);
    for (const Member& member : metadata_.record().members) {
      if (!member.is_voter && ReplacesPrimaryInItsDomain(activated, metadata_.placement(),
                                                         *context_.cluster.view(), member)) {
        holders.erase(member.copy);
      }
    }
    if (!FindAwaitedRemoteVoters(*context_.cluster.view(), activated, holders, FailureDomain::kZone)
             .empty()) {
      holders.clear();
    }
    return holders;
  }

  // Waits for silent members too: a later election might not seal, because a voter may have
  // replaced its copy since. Meanwhile this copy vetoes no rival. If the voters must span two
  // hosts, the wait includes that for a holder on another host.
  Task<Result<std::set<CopyId>>> WaitForEpochRecordHolders(Primary& primary) {
    const MonotonicTime remote_deadline = context_.runtime.Now() + kRemoteDemotionLag;
    while (metadata_.record().reserved_epoch == epoch_ && !primary.IsLocalDiskLagging()) {
      const bool is_late = context_.runtime.Now() >= remote_deadline;
      std::set<CopyId> holders =
          is_late ? primary.ListReplicasWithEpochRecord() : FindPreferredHolders(primary);
      if (CanActivate(holders, /*may_demote_remote_voters=*/is_late)) co_return holders;
      co_await primary.quorum_changed().WaitFor(kHeartbeatInterval);
    }
    co_return MakeError(ErrorCode::kUnavailable, "two copies did not store the record of epoch {}",
                        epoch_);
  }

  std::set<CopyId> FindKeptProvisionalVoters() const {
    std::set<CopyId> voters = FindProvisionalVoters(base_.record, self_);
    std::erase_if(voters, [&](CopyId copy) { return !kept_voters_.contains(copy); });
    return voters;
  }

  // Serves before the activation is known, with commits that are valid under the base record and
  // under every record that was sent to etcd. See journal/bug-139-etcd-outage-during-handover.md.
  void TryServeProvisionally(Primary& primary) {
    if (primary.is_activated()) return;
    const std::set<CopyId> holders = primary.ListReplicasWithEpochRecord();
    std::set<CopyId> voters = FindKeptProvisionalVoters();
    std::erase_if(voters, [&](CopyId copy) { return !holders.contains(copy); });
    const ClusterView& view = *context_.cluster.view();
    std::set<CopyId> remote_voters = GetRemoteVoters(view, base_.record, context_.self);
    if (remote_voters.empty()) {
      remote_voters = GetRemoteVoters(view, PlanActivationWithDemotions(holders_), context_.self);
    } else if (!std::ranges::includes(kept_voters_, remote_voters)) {
      return;
    }
    const auto is_holder = [&](CopyId copy) { return holders.contains(copy); };
    if (voters.empty() ||
        (!remote_voters.empty() && std::ranges::none_of(remote_voters, is_holder))) {
      return;
    }
    // No later attempt demotes a holder.
    holders_.insert(kept_voters_.begin(), kept_voters_.end());
    LogWarning("{}: serves epoch {} before etcd has activated it", context_.GetName(), epoch_);
    primary.SetPendingRemoteVoters(std::move(remote_voters));
    primary.Activate(std::move(voters));
    context_.runtime.ReachProbe("failover.serving_provisionally");
  }

  Task<> ServeIfActivationIsSlow(Primary& primary) {
    co_await context_.runtime.Sleep(kProvisionalDelay);
    while (metadata_.record().reserved_epoch == epoch_ && !primary.is_activated()) {
      TryServeProvisionally(primary);
      co_await context_.runtime.Sleep(kHeartbeatInterval);
    }
  }

  Task<Status> SwapActivatedRecord() {
    Status swapped;
    for (int attempt = 0; metadata_.record().epoch != epoch_; ++attempt) {
      if (attempt == kMaxActivationAttempts && !swapped) co_return swapped;
      const auto [record, revision] = metadata_.versioned_record();
      if (record.reserved_epoch != epoch_) {
        co_return MakeError(ErrorCode::kConflict, "epoch {} superseded epoch {}",
                            record.reserved_epoch, epoch_);
      }
      ShardRecord activated = PlanActivationWithDemotions(holders_);
      const std::set<CopyId> voters = GetReplicaVoters(activated);
      std::erase_if(kept_voters_, [&](CopyId copy) { return !voters.contains(copy); });
      swapped = co_await metadata_.Swap(std::move(activated), revision);
      if (!swapped) CO_RETURN_IF_ERROR(co_await metadata_.Refresh());
    }
    co_return {};
  }

  // Returns false if no counted voter acknowledges within kPeerTimeout.
  Task<bool> WaitForCountedVoter(const Primary& primary) {
    const MonotonicTime deadline = context_.runtime.Now() + kPeerTimeout;
    while (!primary.HasRecentAck(/*from_counted_voter=*/true)) {
      if (context_.runtime.Now() >= deadline) co_return false;
      co_await context_.runtime.Sleep(kHeartbeatInterval);
    }
    co_return true;
  }

  Task<Status> Activate(Primary& primary) {
    CO_ASSIGN_OR_RETURN(holders_, co_await WaitForEpochRecordHolders(primary));
    context_.runtime.ReachProbe("failover.activating");
    for (const Member& member : base_.record.members) {
      if (member.is_voter && member.copy != self_) kept_voters_.insert(member.copy);
    }
    TaskScope scope(context_.runtime);
    scope.Spawn(ServeIfActivationIsSlow(primary));
    while (true) {
      const Status status = co_await SwapActivatedRecord();
      if (status) break;
      if (metadata_.record().reserved_epoch != epoch_ || FindKeptProvisionalVoters().empty()) {
        co_return status;
      }
      co_await context_.runtime.Sleep(kActivationRetryDelay);
      // Otherwise a voter that reaches etcd should try.
      if (!primary.is_activated() || DoesEtcdFailLocally(context_)) co_return status;
      // This copy could not commit, and its heartbeats would prevent another voter's election.
      if (!co_await WaitForCountedVoter(primary) && metadata_.record().epoch != epoch_) {
        co_return status;
      }
    }
    primary.SetPendingRemoteVoters({});
    role_manager_.ActivatePrimary(GetReplicaVoters(metadata_.record()));
    LogInfo("{}: primary of epoch {}", context_.GetName(), epoch_);
    context_.runtime.ReachProbe("failover.activated");
    co_return {};
  }

  RoleManager& role_manager_;
  CopyContext& context_;
  ShardMetadata& metadata_;
  CopyId self_;
  ElectionKind kind_;
  Versioned<ShardRecord> base_;
  Epoch epoch_;
  std::map<CopyId, SealReply> seal_replies_;
  std::set<CopyId> holders_;  // The members that the activation makes or keeps voters.
  // The other voters of `base_` that no attempt at the activation has demoted.
  std::set<CopyId> kept_voters_;
};

Task<Result<PollReply>> PollMember(CopyContext& context, const Member& member, Duration timeout) {
  co_return co_await context.peers.Call<PollReply>(
      member.GetPeerAddress(), PeerService::kMembership, MembershipRequest(PollRequest{}), timeout);
}

}  // namespace

Task<Status> PrepareTakeover(RoleManager& role_manager, TaskScope& scope) {
  CopyContext& context = role_manager.context();
  const ShardRecord& record = role_manager.metadata().record();
  std::optional<PeerAddress> primary;
  for (const Member& member : record.members) {
    if (member.copy == record.primary) {
      primary = member.GetPeerAddress();
    } else if (member.copy != context.self.copy) {
      scope.Spawn(
          context.peers.PrepareConnection(member.GetPeerAddress(), PeerService::kLogStream));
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
    if (was_voter) sealed[member.copy] = reply->has_caught_up_since_restart;
    // An untrusted member that still follows the primary should catch up first.
    member.is_voter = reply->has_caught_up_since_restart || reply->vote == Vote::kGrant;
  }
  if (std::ranges::count_if(activated.members, &Member::is_voter) < 2 ||
      !CheckSealRule(record, sealed)) {
    co_return false;
  }
  const ClusterView& view = *context.cluster.view();
  const auto placement = view.placements.find(context.shard);
  co_return placement != view.placements.end() &&
      !ReducesVotersToOneHost(view, placement->second.record, record, activated);
}

Task<Result<ElectionKind>> SelectTakeoverKind(RoleManager& role_manager, Duration timeout) {
  CopyContext& context = role_manager.context();
  const ShardRecord record = role_manager.metadata().record();
  const Member* primary = record.FindMember(record.primary);
  if (primary == nullptr) co_return ElectionKind::kTakeover;
  const auto reply = co_await PollMember(context, *primary, timeout);
  if (reply) co_return ElectionKind::kTakeover;
  if (co_await CanElectWithoutPrimary(context, record,
                                      role_manager.has_caught_up_since_restart())) {
    co_return ElectionKind::kTakeoverWithoutPrimary;
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "the election needs the copy on {}, which does not answer: {}", primary->node,
                      reply.error());
}

Task<Status> RunElection(RoleManager& role_manager, ElectionKind kind) {
  Election election(role_manager, kind);
  co_return co_await election.Run();
}

}  // namespace pinkv
