#include "cluster/election/membership_manager.h"

#include "base/logging.h"
#include "cluster/election/handover.h"
#include "cluster/membership/domain_rule.h"
#include "cluster/membership/heartbeat_schedule.h"
#include "cluster/membership/recovery_fence.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/membership/timeouts.h"
#include "cluster/metadata/failure_domains.h"
#include "cluster/metadata/write_probe.h"

namespace pinkv {
namespace {

constexpr Duration kChangeTimeout = 2 * kCaughtUpLag;
// Other nodes learn of a new primary from its activation, which follows its late reservation.
constexpr Duration kActivationCheckInterval = 2ms;

std::string DescribeMembers(const ShardRecord& record) {
  std::vector<std::string> names;
  names.reserve(record.members.size());
  for (const Member& member : record.members) {
    names.push_back(member.is_voter ? member.node : member.node + " (learner)");
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

MembershipManager::MembershipManager(CopyContext& context, ShardMetadata& metadata,
                                     Primary& primary, HandoverState& handover,
                                     SealedMembers sealed)
    : context_(context),
      metadata_(metadata),
      primary_(primary),
      sealed_(std::move(sealed)),
      start_time_(context.runtime.Now()),
      version_(GetVersion(metadata.record())),
      scope_(context.runtime) {
  scope_.Spawn(ReconcileMembers());
  scope_.Spawn(RequestTakeovers(context, metadata, primary, handover));
}

Task<> MembershipManager::ReconcileMembers() {
  while (true) {
    const MonotonicTime now = context_.runtime.Now();
    const bool is_starting =
        version_.epoch < primary_.epoch() && now - start_time_ < kHeartbeatInterval;
    co_await context_.runtime.SleepUntil(is_starting ? now + kActivationCheckInterval
                                                     : GetNextHeartbeatTime(now));
    if (!PlanChange()) continue;
    if (const Status status = co_await ChangeMembers(); !status) {
      LogWarning("{}: cannot change the members: {}", context_.GetName(), status.error());
      if (status.error().code != ErrorCode::kConflict) co_await context_.runtime.Sleep(1s);
    }
  }
}

std::optional<ShardRecord> MembershipManager::PlanChange() const {
  const ShardRecord& record = metadata_.record();
  // An etcd that has lost writes may show an earlier version, or another primary of this epoch.
  const bool is_active = record.epoch == primary_.epoch();
  if (record.reserved_epoch != primary_.epoch() || GetVersion(record) < version_ ||
      (is_active ? record.primary : record.reserved_by) != context_.self.copy) {
    return {};
  }
  if (uncertain_change_) {
    return RebaseChange(uncertain_change_->base, uncertain_change_->next, record);
  }
  if (!is_active) return PlanActivation();
  const ClusterView& view = *context_.cluster.view();
  const MemberHealthMap health = primary_.GetMemberHealth();
  ShardRecord next = PlanMembershipChange(record, metadata_.placement(), health, view);
  if (next != record && (RemovesMemberTooEarly(next) ||
                         ReducesVotersToOneHost(view, metadata_.placement(), record, next))) {
    next = record;
  }
  if (!metadata_.IsMembershipLogged()) {
    return next == record ? std::nullopt : std::optional(std::move(next));
  }
  next.witness = ChooseWitness(record, next, health);
  if (IsNodeCountOutdated(record, view)) next.node_count = CountClusterNodes(view);
  if (next == record && !has_pending_log_record_ && !record.is_quorum_waived) return {};
  const std::set<CopyId> connected_copies = primary_.ListConnectedCopies();
  if (IsQuorum(GetConfiguration(next), connected_copies)) next.is_quorum_waived = false;
  if ((next == record && !has_pending_log_record_) || !CheckQuorum(record, connected_copies)) {
    return {};
  }
  return MakeLoggedRecord(record, std::move(next));
}

// It demotes the previous primary if that has not been heard, and promotes no learner.
std::optional<ShardRecord> MembershipManager::PlanActivation() const {
  const ShardRecord& record = metadata_.record();
  std::set<CopyId> holders = primary_.ListReplicasWithEpochRecord();
  std::erase_if(holders, [&](CopyId copy) { return IsLearnerCandidate(record, copy); });
  if (!CheckQuorum(record, primary_.ListConnectedCopies())) return {};
  ShardRecord next =
      MakeActivatedRecord(record, primary_.epoch(), context_.self.copy, sealed_, holders);
  const ClusterView& view = *context_.cluster.view();
  if (holders.empty() || ReducesVotersToOneHost(view, metadata_.placement(), record, next)) {
    next.members = record.members;
  }
  next.witness = ChooseWitness(record, next, /*health=*/{});
  next.node_count = CountClusterNodes(view);
  return MakeLoggedRecord(record, std::move(next));
}

// The previous primary learns the outcome of its last writes from this epoch's record. It is a
// learner if its replacement has succeeded it.
bool MembershipManager::RemovesMemberTooEarly(const ShardRecord& next) const {
  if (context_.runtime.Now() - start_time_ >= kDemotionLag) return false;
  const std::set<CopyId> holders = primary_.ListReplicasWithEpochRecord();
  const ShardRecord& record = metadata_.record();
  return std::ranges::any_of(record.members, [&](const Member& member) {
    return !IsSuperseded(record, member) && next.FindMember(member.copy) == nullptr &&
           !holders.contains(member.copy);
  });
}

Task<Status> MembershipManager::ChangeMembers() {
  // Even a swap that etcd refuses may have been applied, so a voter that it would demote stays
  // uncounted until a later swap succeeds.
  CO_RETURN_IF_ERROR(co_await ProbeEtcdWrite(context_.metadata));
  CO_RETURN_IF_ERROR(co_await metadata_.Refresh());
  std::optional<ShardRecord> next = PlanChange();
  if (!next) co_return {};
  const Change change{metadata_.record(), std::move(*next)};
  const Revision revision = metadata_.versioned_record().revision;
  const std::set<CopyId> previous_voters = primary_.quorum().counted_voters();

  Status status = uncertain_change_ ? Status{} : co_await PrepareChange(change);
  if (status) {
    context_.runtime.ReachProbe("membership.swapping");
    const MonotonicTime request_time = context_.runtime.Now();
    status = co_await metadata_.Swap(change.next, revision);
    // The first node count starts the lease, which nothing may have renewed before.
    if (status) primary_.ExtendLease(request_time + kServingLeaseDuration);
    if (!status && status.error().code != ErrorCode::kConflict) uncertain_change_ = change;
  }
  if (status) {
    uncertain_change_.reset();
    has_pending_log_record_ = false;
    const bool is_activation = version_.epoch < change.next.epoch;
    version_ = GetVersion(change.next);
    primary_.SetPendingRemoteVoters({});
    primary_.SetCountedVoters(GetReplicaVoters(change.next));
    LogInfo("{}: the members are {}", context_.GetName(), DescribeMembers(change.next));
    context_.runtime.ReachProbe(is_activation ? "failover.activated" : "membership.changed");
  } else if (!uncertain_change_) {
    primary_.SetPendingRemoteVoters({});
    primary_.SetCountedVoters(previous_voters);
  }
  co_return status;
}

Task<Status> MembershipManager::PrepareChange(const Change& change) {
  const std::set<CopyId> next_voters = GetReplicaVoters(change.next);
  const std::set<CopyId> pending_remote_voters = FindPendingRemoteVoters(change.next);
  std::set<CopyId> remaining_voters = primary_.quorum().counted_voters();
  const bool is_demotion =
      std::erase_if(remaining_voters, [&](CopyId copy) { return !next_voters.contains(copy); }) > 0;
  if (is_demotion || !pending_remote_voters.empty()) {
    primary_.SetPendingRemoteVoters(pending_remote_voters);
    primary_.SetCountedVoters(remaining_voters);
    if (is_demotion) context_.runtime.ReachProbe("membership.demoting");
    CO_RETURN_IF_ERROR(co_await WaitForCountedVoter(context_.store.commit_address()));
  }
  if (GetVersion(change.next) == GetVersion(change.base)) co_return {};  // Below format level 5.
  co_return co_await LogChange(change);
}

Task<Status> MembershipManager::LogChange(const Change& change) {
  has_pending_log_record_ = true;
  const LoggedMembership membership = DescribeMembership(change.base, change.next);
  const auto log_and_check = [&] {
    return primary_.CheckStoredOnQuorum(primary_.LogMembership(membership));
  };
  primary_.FlushFeeds(kHeartbeatInterval);
  const MonotonicTime deadline = context_.runtime.Now() + kChangeTimeout;
  while (!log_and_check() && co_await primary_.quorum_changed().Wait(deadline)) {
  }
  co_return log_and_check();
}

std::set<CopyId> MembershipManager::FindPendingRemoteVoters(const ShardRecord& next) const {
  const ClusterView& view = *context_.cluster.view();
  const std::set<CopyId> current_voters = GetRemoteVoters(view, metadata_.record(), context_.self);
  std::set<CopyId> next_voters = GetRemoteVoters(view, next, context_.self);
  if (!current_voters.empty() && std::ranges::includes(next_voters, current_voters)) return {};
  // Failed voters that were all drained would otherwise block each other's demotion.
  MemberHealthMap health = primary_.GetMemberHealth();
  const bool is_placed_on_one_host = CountHosts(view, metadata_.placement().nodes) == 1;
  const auto is_failing = [&](CopyId copy) { return health[copy] == MemberHealth::kFailing; };
  if (is_placed_on_one_host && std::ranges::all_of(next_voters, is_failing)) return {};
  return next_voters;
}

Task<Status> MembershipManager::WaitForCountedVoter(LogAddress address) {
  const MonotonicTime deadline = context_.runtime.Now() + kChangeTimeout;
  const Quorum& quorum = primary_.quorum();
  while ((primary_.has_pending_remote_voters() ? quorum.GetCommittableAddress()
                                               : quorum.GetReplicatedAddress()) < address) {
    if (!co_await primary_.quorum_changed().Wait(deadline)) {
      co_return MakeError(ErrorCode::kTimeout, "no remaining voter holds address {}", address);
    }
  }
  co_return {};
}

}  // namespace pinkv
