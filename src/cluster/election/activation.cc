#include "cluster/election/activation.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include "base/logging.h"
#include "cluster/election/handover.h"
#include "cluster/election/late_reservation.h"
#include "cluster/membership/domain_rule.h"
#include "cluster/membership/recovery_fence.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

constexpr int kMaxActivationAttempts = 4;
// How long clients wait for the activation before the candidate serves provisionally.
constexpr Duration kProvisionalDelay = 200ms;
constexpr Duration kActivationRetryDelay = 500ms;

class Activation {
 public:
  Activation(RoleManager& role_manager, SealedElection election)
      : role_manager_(role_manager),
        context_(role_manager.context()),
        metadata_(role_manager.metadata()),
        self_(context_.self.copy),
        base_(std::move(election.base)),
        epoch_(base_.reserved_epoch),
        sealed_(std::move(election.sealed)),
        previous_primary_(election.previous_primary),
        logs_membership_(election.logs_membership),
        is_unreserved_(election.is_unreserved),
        replaces_primary_(IsLearnerCandidate(base_, self_)) {}

  Task<Status> Run() {
    Primary& primary = role_manager_.BecomePrimary(PredictMembership());
    context_.runtime.ReachProbe("failover.recovered");
    const Status activated =
        co_await (is_unreserved_ ? ActivateUnreserved(primary) : Activate(primary));
    if (!activated) role_manager_.StepDown();
    co_return activated;
  }

 private:
  // An etcd that has lost writes may give this epoch to another copy.
  bool HoldsReservation() const {
    return pinkv::HoldsReservation(metadata_.record(), epoch_, self_);
  }
  bool IsEpochActive() const {
    return metadata_.record().epoch == epoch_ && metadata_.record().primary == self_;
  }

  ShardRecord AddLoggedFields(ShardRecord activated) const {
    if (!logs_membership_) return activated;
    activated.witness = ChooseWitness(base_, activated, /*health=*/{});
    activated.is_quorum_waived = false;
    activated.node_count = CountClusterNodes(*context_.cluster.view());
    return MakeLoggedRecord(base_, std::move(activated));
  }

  // The epoch record has the roles that result if the sealed members are its holders. An activation
  // with other roles takes a second record.
  std::optional<LoggedMembership> PredictMembership() const {
    if (!logs_membership_) return std::nullopt;
    if (is_unreserved_) {
      ShardRecord activated = base_;
      activated.epoch = epoch_;
      activated.primary = self_;
      return DescribeMembership(base_, activated);
    }
    std::set<CopyId> holders;
    for (const auto& [copy, is_trusted] : sealed_) {
      if (copy != self_ && !(replaces_primary_ && copy == base_.primary)) holders.insert(copy);
    }
    return DescribeMembership(
        base_, AddLoggedFields(MakeActivatedRecord(base_, epoch_, self_, sealed_, holders)));
  }

  ShardRecord PlanActivation(const std::set<CopyId>& holders) const {
    return MakeActivatedRecord(metadata_.record(), epoch_, self_, sealed_, holders);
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
    if (replaces_primary_) holders.erase(base_.primary);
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

  // Logs `activated` if the epoch record has other roles, which is useless before a quorum follows.
  Status CheckLoggedOnQuorum(Primary& primary, const ShardRecord& activated) const {
    if (!logs_membership_) return {};
    RETURN_IF_ERROR(CheckQuorum(metadata_.record(), primary.ListConnectedCopies()));
    return primary.CheckStoredOnQuorum(primary.LogMembership(DescribeMembership(base_, activated)));
  }

  // Returns the record that activates the epoch, once enough copies have the epoch record.
  //
  // Waits for silent members too: a later election might not seal, because a voter may have
  // replaced its copy since. Meanwhile this copy vetoes no rival. If the voters must span two
  // hosts, the wait includes that for a holder on another host.
  //
  // A learner does not wait: one follower is no quorum for it, but would deny the other voters.
  Task<Result<ShardRecord>> WaitForHolders(Primary& primary) {
    const MonotonicTime start_time = context_.runtime.Now();
    while (HoldsReservation() && !primary.IsLocalDiskLagging()) {
      const Duration wait_time = context_.runtime.Now() - start_time;
      if (replaces_primary_ && wait_time >= kPeerTimeout) {
        CO_RETURN_IF_ERROR(CheckQuorum(metadata_.record(), primary.ListConnectedCopies()));
      }
      const bool is_late = wait_time >= kRemoteDemotionLag;
      const std::set<CopyId> holders =
          is_late ? primary.ListReplicasWithEpochRecord() : FindPreferredHolders(primary);
      if (CanActivate(holders, /*may_demote_remote_voters=*/is_late)) {
        ShardRecord activated = AddLoggedFields(PlanActivationWithDemotions(holders));
        if (CheckLoggedOnQuorum(primary, activated)) co_return activated;
      }
      // That member never accepts this epoch, and a waiting candidate vetoes its election.
      if (is_late && primary.latest_member_promise() > epoch_) {
        co_return MakeError(ErrorCode::kUnavailable, "a member has promised epoch {}, above {}",
                            primary.latest_member_promise(), epoch_);
      }
      co_await primary.quorum_changed().WaitFor(kHeartbeatInterval);
    }
    co_return MakeError(ErrorCode::kUnavailable, "two copies did not store the record of epoch {}",
                        epoch_);
  }

  std::set<CopyId> FindKeptProvisionalVoters() const {
    const std::set<CopyId> kept_voters = GetReplicaVoters(activated_);
    std::set<CopyId> voters = FindProvisionalVoters(base_, self_);
    std::erase_if(voters, [&](CopyId copy) { return !kept_voters.contains(copy); });
    return voters;
  }

  // Serves before the activation is known, with commits that are valid under the base record and
  // under the activated one. See journal/bug-139-etcd-outage-during-handover.md.
  void TryServeProvisionally(Primary& primary) {
    if (primary.is_activated()) return;
    const std::set<CopyId> holders = primary.ListReplicasWithEpochRecord();
    std::set<CopyId> voters = FindKeptProvisionalVoters();
    std::erase_if(voters, [&](CopyId copy) { return !holders.contains(copy); });
    const ClusterView& view = *context_.cluster.view();
    std::set<CopyId> remote_voters = GetRemoteVoters(view, base_, context_.self);
    if (replaces_primary_) {
      // The second acknowledgement is the previous primary's, so the first must be a remote one.
      remote_voters = GetRemoteVoters(view, activated_, context_.self);
      std::erase_if(voters, [&](CopyId copy) { return !CanCommitAlone(copy, remote_voters); });
      remote_voters = {base_.primary};
    } else if (remote_voters.empty()) {
      remote_voters = GetRemoteVoters(view, activated_, context_.self);
    } else if (!std::ranges::includes(GetReplicaVoters(activated_), remote_voters)) {
      return;
    }
    const auto is_holder = [&](CopyId copy) { return holders.contains(copy); };
    if (voters.empty() ||
        (!remote_voters.empty() && std::ranges::none_of(remote_voters, is_holder))) {
      return;
    }
    LogWarning("{}: serves epoch {} before etcd has activated it", context_.GetName(), epoch_);
    primary.SetPendingRemoteVoters(std::move(remote_voters));
    primary.Activate(std::move(voters));
    context_.runtime.ReachProbe("failover.serving_provisionally");
  }

  Task<> ServeIfActivationIsSlow(Primary& primary) {
    co_await context_.runtime.Sleep(kProvisionalDelay);
    while (HoldsReservation() && !primary.is_activated()) {
      TryServeProvisionally(primary);
      co_await context_.runtime.Sleep(kHeartbeatInterval);
    }
  }

  Task<Status> SwapActivatedRecord() {
    Status swapped;
    for (int attempt = 0; !IsEpochActive(); ++attempt) {
      if (attempt == kMaxActivationAttempts && !swapped) co_return swapped;
      const auto [record, revision] = metadata_.versioned_record();
      if (!HoldsReservation()) {
        co_return MakeError(ErrorCode::kConflict, "epoch {} superseded epoch {}",
                            record.reserved_epoch, epoch_);
      }
      swapped = co_await metadata_.Swap(RebaseChange(base_, activated_, record), revision);
      if (!swapped) CO_RETURN_IF_ERROR(co_await metadata_.Refresh());
    }
    co_return {};
  }

  // Returns false if the copies that a commit needs do not answer within kPeerTimeout.
  Task<bool> WaitForCountedVoter(const Primary& primary) {
    const MonotonicTime deadline = context_.runtime.Now() + kPeerTimeout;
    while (!primary.HasRecentAck(/*from_counted_voter=*/true) ||
           (replaces_primary_ && primary.quorum().AreRemoteVotersDisconnected())) {
      if (context_.runtime.Now() >= deadline) co_return false;
      co_await context_.runtime.Sleep(kHeartbeatInterval);
    }
    co_return true;
  }

  // Serves as soon as a voter that can commit has the epoch record. Without one, the activation
  // must change the voters, and so needs etcd.
  Task<Status> ActivateUnreserved(Primary& primary) {
    role_manager_.RunWhilePrimary(
        ReserveEpochLate(context_, metadata_, base_, base_.reservations.back()));
    std::set<CopyId> voters = GetReplicaVoters(base_);
    voters.insert(base_.primary);
    voters.erase(self_);
    const std::set<CopyId> remote_voters =
        GetRemoteVoters(*context_.cluster.view(), base_, context_.self);
    const auto can_commit = [&](CopyId copy) {
      return voters.contains(copy) && CanCommitAlone(copy, remote_voters);
    };
    const bool expects_holder = std::ranges::any_of(std::views::keys(sealed_), can_commit);
    const MonotonicTime deadline =
        context_.runtime.Now() + (expects_holder ? kRemoteDemotionLag : 0s);
    while (std::ranges::none_of(primary.ListReplicasWithEpochRecord(), can_commit)) {
      if (metadata_.record().reserved_epoch > epoch_ || primary.IsLocalDiskLagging()) {
        co_return MakeError(ErrorCode::kUnavailable,
                            "two voters did not store the record of epoch {}", epoch_);
      }
      if (HoldsReservation() && context_.runtime.Now() >= deadline) {
        base_ = metadata_.record();
        co_return co_await Activate(primary);
      }
      co_await primary.quorum_changed().WaitFor(kHeartbeatInterval);
    }
    context_.runtime.ReachProbe("failover.activating");
    if (!sealed_.contains(previous_primary_)) primary.MarkAsFailed(previous_primary_);
    role_manager_.ActivatePrimary(std::move(voters), sealed_);
    LogInfo("{}: primary of epoch {}", context_.GetName(), epoch_);
    co_return {};
  }

  Task<Status> Activate(Primary& primary) {
    CO_ASSIGN_OR_RETURN(activated_, co_await WaitForHolders(primary));
    context_.runtime.ReachProbe("failover.activating");
    TaskScope scope(context_.runtime);
    scope.Spawn(ServeIfActivationIsSlow(primary));
    while (true) {
      const Status status = co_await SwapActivatedRecord();
      if (status) break;
      if (!HoldsReservation() || FindKeptProvisionalVoters().empty()) {
        co_return status;
      }
      co_await context_.runtime.Sleep(kActivationRetryDelay);
      // Otherwise a voter that reaches etcd should try.
      if (!primary.is_activated() || DoesEtcdFailLocally(context_)) co_return status;
      // This copy could not commit, and its heartbeats would prevent another voter's election.
      if (!co_await WaitForCountedVoter(primary) && !IsEpochActive()) {
        co_return status;
      }
    }
    primary.SetPendingRemoteVoters({});
    role_manager_.ActivatePrimary(GetReplicaVoters(metadata_.record()), sealed_);
    LogInfo("{}: primary of epoch {}", context_.GetName(), epoch_);
    context_.runtime.ReachProbe("failover.activated");
    co_return {};
  }

  RoleManager& role_manager_;
  CopyContext& context_;
  ShardMetadata& metadata_;
  CopyId self_;
  ShardRecord base_;
  Epoch epoch_;
  SealedMembers sealed_;
  CopyId previous_primary_;
  bool logs_membership_;
  bool is_unreserved_;
  // This copy is a learner. The previous primary stays a voter only as the last resort.
  bool replaces_primary_;
  ShardRecord activated_;  // Every attempt at the swap has these roles.
};

}  // namespace

Task<Status> ActivateEpoch(RoleManager& role_manager, SealedElection election) {
  Activation activation(role_manager, std::move(election));
  co_return co_await activation.Run();
}

}  // namespace pinkv
