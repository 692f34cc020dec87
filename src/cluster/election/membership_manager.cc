#include "cluster/election/membership_manager.h"

#include "base/logging.h"
#include "cluster/election/handover.h"
#include "cluster/membership/domain_rule.h"
#include "cluster/membership/heartbeat_schedule.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/membership/timeouts.h"
#include "cluster/metadata/failure_domains.h"
#include "cluster/metadata/write_probe.h"

namespace pinkv {
namespace {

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
                                     Primary& primary, const bool& is_transferring_primary_role)
    : context_(context),
      metadata_(metadata),
      primary_(primary),
      start_time_(context.runtime.Now()),
      scope_(context.runtime) {
  scope_.Spawn(ReconcileMembers());
  scope_.Spawn(RequestTakeovers(context, metadata, primary, is_transferring_primary_role));
}

Task<> MembershipManager::ReconcileMembers() {
  while (true) {
    co_await context_.runtime.SleepUntil(GetNextHeartbeatTime(context_.runtime.Now()));
    if (!PlanChange()) continue;
    if (const Status status = co_await ChangeMembers(); !status) {
      LogWarning("{}: cannot change the members: {}", context_.GetName(), status.error());
      if (status.error().code != ErrorCode::kConflict) co_await context_.runtime.Sleep(1s);
    }
  }
}

std::optional<ShardRecord> MembershipManager::PlanChange() const {
  const ShardRecord& record = metadata_.record();
  if (record.epoch != primary_.epoch() || record.reserved_epoch != primary_.epoch()) return {};
  // After an unknown outcome, rewriting the record unchanged fences the earlier swap.
  if (GetReplicaVoters(record) != primary_.quorum().counted_voters() ||
      primary_.has_pending_remote_voters()) {
    return record;
  }
  ShardRecord next = PlanMembershipChange(record, metadata_.placement(), primary_.GetMemberHealth(),
                                          *context_.cluster.view());
  if (next == record || RemovesVoterTooEarly(next)) return {};
  if (ReducesVotersToOneHost(*context_.cluster.view(), metadata_.placement(), record, next)) {
    return {};
  }
  return next;
}

// The previous primary learns the outcome of its last writes from this epoch's record.
bool MembershipManager::RemovesVoterTooEarly(const ShardRecord& next) const {
  if (context_.runtime.Now() - start_time_ >= kDemotionLag) return false;
  const std::set<CopyId> holders = primary_.ListReplicasWithEpochRecord();
  const ShardRecord& record = metadata_.record();
  return std::ranges::any_of(record.members, [&](const Member& member) {
    return member.is_voter && !IsSuperseded(record, member) &&
           next.FindMember(member.copy) == nullptr && !holders.contains(member.copy);
  });
}

Task<Status> MembershipManager::ChangeMembers() {
  // Even a swap that etcd refuses may have been applied, so a voter that it would demote stays
  // uncounted until a later swap succeeds.
  CO_RETURN_IF_ERROR(co_await ProbeEtcdWrite(context_.metadata));
  CO_RETURN_IF_ERROR(co_await metadata_.Refresh());
  const std::optional<ShardRecord> next = PlanChange();
  if (!next) co_return {};
  const Revision revision = metadata_.versioned_record().revision;
  const std::set<CopyId> previous_voters = primary_.quorum().counted_voters();
  const std::set<CopyId> next_voters = GetReplicaVoters(*next);
  const std::set<CopyId> pending_remote_voters = FindPendingRemoteVoters(*next);

  std::set<CopyId> remaining_voters = previous_voters;
  const bool is_demotion =
      std::erase_if(remaining_voters, [&](CopyId copy) { return !next_voters.contains(copy); }) > 0;
  if (is_demotion || !pending_remote_voters.empty()) {
    primary_.SetPendingRemoteVoters(pending_remote_voters);
    primary_.SetCountedVoters(remaining_voters);
    if (is_demotion) context_.runtime.ReachProbe("membership.demoting");
    if (const Status status = co_await WaitForCountedVoter(context_.store.commit_address());
        !status) {
      primary_.SetPendingRemoteVoters({});
      primary_.SetCountedVoters(previous_voters);
      co_return status;
    }
  }

  context_.runtime.ReachProbe("membership.swapping");
  const Status status = co_await metadata_.Swap(*next, revision);
  if (status) {
    // Not after a conflict, whose cause may be an earlier swap with an unknown outcome.
    primary_.SetPendingRemoteVoters({});
    primary_.SetCountedVoters(next_voters);
    LogInfo("{}: the members are {}", context_.GetName(), DescribeMembers(*next));
    context_.runtime.ReachProbe("membership.changed");
  } else if (status.error().code == ErrorCode::kConflict) {
    primary_.SetCountedVoters(previous_voters);
  }
  co_return status;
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
  const MonotonicTime deadline = context_.runtime.Now() + 2 * kCaughtUpLag;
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
