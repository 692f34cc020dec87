#include "cluster/election/handover.h"

#include <tuple>

#include "base/condition_registry.h"
#include "base/logging.h"
#include "cluster/election/primary_load_graph.h"
#include "cluster/election/slow_disk_detector.h"
#include "cluster/membership/heartbeat_schedule.h"
#include "cluster/membership/timeouts.h"
#include "cluster/metadata/failure_domains.h"
#include "storage/keys/peer_value_source.h"

namespace pinkv {
namespace {

// The time that a successor may need to apply the log grows from the first to the second while the
// handover is postponed.
constexpr Duration kMinApplyTimeout = 25ms;
constexpr Duration kMaxApplyTimeout = 200ms;
// How long a handover may be postponed.
constexpr Duration kMaxPlannedDelay = 20s;
constexpr Duration kMaxRoleTransferDelay = 1s;

// How long commits may wait for a disk that does little. Copies on one host may share their disk,
// whose stalls then hit them at slightly different times.
constexpr Duration kSlowDiskTimeout = 700ms;
constexpr Duration kSharedHostSlowDiskTimeout = 1300ms;

constexpr Duration kEtcdCheckInterval = 1s;

bool SampleLocalDisk(const CopyContext& context, const ShardRecord& record, const Primary& primary,
                     SlowDiskDetector& detector) {
  detector.AddSample({.time = context.runtime.Now(),
                      .end_address = context.store.log().end().address,
                      .local_address = context.store.log().durable_address(),
                      .replica_address = primary.quorum().GetReplicatedAddress(),
                      .operation_count = context.runtime.file_system().CountDiskOperations()});
  const bool has_other_host = std::ranges::any_of(record.members, [&](const Member& member) {
    return member.is_voter && !ShareHost(*context.cluster.view(), member, context.self);
  });
  if (primary.IsLocalDiskLagging()) return true;
  // The replicas' disks may be as full, and their nodes take longer than these timeouts to say so.
  return !context.store.log().is_out_of_space() &&
         detector.blocked_time() >=
             (has_other_host ? kSlowDiskTimeout : kSharedHostSlowDiskTimeout);
}

// Since when each replica has been connected.
using PresenceTimes = std::map<CopyId, MonotonicTime>;

void UpdatePresenceTimes(const ShardRecord& record, const Primary& primary, MonotonicTime now,
                         PresenceTimes& times) {
  std::erase_if(times, [&](const auto& entry) { return !primary.quorum().FindAck(entry.first); });
  for (const Member& member : record.members) {
    if (primary.quorum().FindAck(member.copy) != nullptr) times.try_emplace(member.copy, now);
  }
}

// A request names its successor, and the node that replaces this one inherits the role. In any
// other case `chosen` is arbitrary. The least loaded voter is better, unless it has just restarted.
Member RefineSuccessor(const CopyContext& context, const ShardMetadata& metadata,
                       const MemberHealthMap& health, const PresenceTimes& presence_times,
                       const Member& chosen) {
  const auto& request = metadata.placement().primary_request;
  if ((request && request->epoch == metadata.record().epoch && request->node == chosen.node) ||
      !IsPlaced(metadata.placement(), context.self.node)) {
    return chosen;
  }
  const std::string least_loaded = FindPreferredSuccessor(context.cluster.view(), context.shard);
  const MonotonicTime now = context.runtime.Now();
  const auto get_rank = [&](const Member& member) {
    const auto entry = health.find(member.copy);
    const auto presence = presence_times.find(member.copy);
    const bool is_eligible = member.is_voter && entry != health.end() &&
                             entry->second == MemberHealth::kCaughtUp &&
                             presence != presence_times.end();
    // Whole seconds, because the streams of a new primary connect at slightly different times.
    const int64_t presence_seconds =
        is_eligible ? std::min(now - presence->second, kClientReconnectionTime) / 1s : -1;
    return std::tuple(is_eligible, IsPlaced(metadata.placement(), member.node), presence_seconds,
                      member.node == least_loaded);
  };
  const Member& best = *std::ranges::max_element(metadata.record().members, {}, get_rank);
  return std::get<0>(get_rank(best)) ? best : chosen;
}

// That learner has copied this primary's cache, and is the primary that balancing would choose. Any
// voter would start cold, and hand over again.
const Member* FindSucceedingLearner(const ClusterView& view, const ShardMetadata& metadata,
                                    const MemberHealthMap& health, const HandoverState& state) {
  // Version 0.4 refuses a takeover as a learner.
  if (!metadata.IsMembershipLogged()) return nullptr;
  const Member* learner =
      FindReplacingLearner(metadata.record(), metadata.placement(), health, view);
  const bool is_suitable = learner != nullptr && learner->copy != state.asked_learner &&
                           !view.HasNodeFlag(learner->node, &NodeRecord::is_disk_full);
  return is_suitable ? learner : nullptr;
}

// A primary whose log has no space still answers reads, but a successor that cannot log its epoch
// record does not. So a full node succeeds it only on request, as once its free space is measured.
void ExcludeFullNodes(const ClusterView& view, const ShardMetadata& metadata,
                      MemberHealthMap& health) {
  const auto& request = metadata.placement().primary_request;
  for (const Member& member : metadata.record().members) {
    const bool is_requested =
        request && request->epoch == metadata.record().epoch && request->node == member.node;
    if (!is_requested && view.HasNodeFlag(member.node, &NodeRecord::is_disk_full)) {
      health.erase(member.copy);
    }
  }
}

// Clients wait at least as long for the successor after the seal as this call does.
Task<bool> WaitUntilLogIsApplied(CopyContext& context, Primary& primary, CopyId successor,
                                 Duration timeout) {
  const LogAddress end = context.store.log().end().address;
  const MonotonicTime deadline = context.runtime.Now() + timeout;
  do {
    const StreamAck* ack = primary.quorum().FindAck(successor);
    if (ack != nullptr && ack->applied_address >= end) co_return true;
  } while (co_await primary.quorum_changed().Wait(deadline));
  co_return false;
}

}  // namespace

bool DoesEtcdFailLocally(const CopyContext& context) {
  const ConditionRegistry* registry = context.store.conditions().registry;
  return registry != nullptr &&
         std::ranges::count(registry->ListRaised(), kLocalEtcdFailureCondition,
                            &ConditionReport::name) > 0;
}

Task<> RequestTakeovers(CopyContext& context, const ShardMetadata& metadata, Primary& primary,
                        HandoverState& state) {
  Runtime& runtime = context.runtime;
  const bool& is_transferring_primary_role = state.is_transferring_primary_role;
  // A voter that was asked and did not take over is skipped once.
  CopyId skipped_voter;
  MonotonicTime due_time = kNoDeadline;
  SlowDiskDetector slow_disk_detector;
  PresenceTimes presence_times;
  bool lacks_etcd = false;
  MonotonicTime next_etcd_check_time;
  while (true) {
    co_await runtime.SleepUntil(GetNextHeartbeatTime(runtime.Now()));
    MemberHealthMap health = primary.GetMemberHealth();
    health.erase(std::exchange(skipped_voter, {}));
    const bool is_disk_slow =
        SampleLocalDisk(context, metadata.record(), primary, slow_disk_detector);
    UpdatePresenceTimes(metadata.record(), primary, runtime.Now(), presence_times);
    if (runtime.Now() >= next_etcd_check_time) {
      lacks_etcd = DoesEtcdFailLocally(context);
      next_etcd_check_time = runtime.Now() + kEtcdCheckInterval;
    }
    // A wrong clock is corrected, so it is no reason to refuse an urgent handover.
    const bool must_leave = is_transferring_primary_role || is_disk_slow;
    // A lost node may keep its quorum through one replica, but not reach the copy that replaces it.
    const ClusterView& view = *context.cluster.view();
    const bool is_lost = view.HasNodeFlag(context.self.node, &NodeRecord::is_lost);
    // A voter that is no suitable successor still counts towards a complete shard.
    const bool should_leave =
        is_lost || lacks_etcd ||
        (metadata.record().epoch == primary.epoch() &&
         IsHandoverDue(metadata.record(), metadata.placement(), health, view));
    const Member* learner = nullptr;
    if (!must_leave) {
      for (const CopyId copy : context.wrong_clocks) health.erase(copy);
      for (const Member& member : metadata.record().members) {
        if (is_lost && view.HasNodeFlag(member.node, &NodeRecord::is_down))
          health.erase(member.copy);
      }
      if (should_leave && !is_lost && !lacks_etcd) {
        learner = FindSucceedingLearner(view, metadata, health, state);
        for (const CopyId copy : FindVotersWithSharedDomains(metadata.record(), health, view)) {
          health.erase(copy);
        }
      }
    }
    if (!is_transferring_primary_role && context.store.log().is_out_of_space()) {
      ExcludeFullNodes(view, metadata, health);
    }
    const Member* voter = ChooseSuccessor(
        metadata.record(), metadata.placement(), health,
        must_leave || should_leave || context.wrong_clocks.contains(context.self.copy));
    if (voter == nullptr && learner == nullptr) {
      if (runtime.Now() - 2 * kMaxPlannedDelay > due_time) due_time = kNoDeadline;
      continue;
    }
    const Member successor =
        learner != nullptr ? *learner
                           : RefineSuccessor(context, metadata, health, presence_times, *voter);
    primary.FlushFeeds(kPeerTimeout);

    due_time = std::min(due_time, runtime.Now());
    const Duration delay = runtime.Now() - due_time;
    const bool is_urgent =
        is_transferring_primary_role || context.store.IsDiskFull() ||
        context.cluster.view()->HasNodeFlag(context.self.node, &NodeRecord::is_disk_full);
    const Duration max_delay = is_urgent ? kMaxRoleTransferDelay : kMaxPlannedDelay;
    if (delay < max_delay && !is_disk_slow) {
      // A successor with an empty cache would need four times the disk reads.
      const PeerValueSource* values = context.store.context().peer_values;
      if (!is_urgent && values != nullptr && runtime.Now() < values->cache_transfer_deadline()) {
        runtime.ReachProbe("handover.waits_for_cache");
        continue;
      }
      const Duration timeout = kMinApplyTimeout + (kMaxApplyTimeout - kMinApplyTimeout) *
                                                      (delay / 1ms) / (max_delay / 1ms);
      if (!co_await WaitUntilLogIsApplied(context, primary, successor.copy, timeout)) {
        runtime.ReachProbe("handover.postponed");
        if (is_transferring_primary_role) skipped_voter = successor.copy;
        continue;
      }
    }

    LogInfo("{}: asks {} to take over{}", context.GetName(), successor.node,
            is_disk_slow ? ", because the local disk is slow" : "");
    if (is_disk_slow) runtime.ReachProbe("handover.slow_disk");
    context.store.context().scheduler.PauseTransfers(runtime, kHandoverTransferPause);
    // The learner's seal may cancel this task before the reply arrives.
    const CopyId earlier_learner = state.asked_learner;
    if (!successor.is_voter) state.asked_learner = successor.copy;
    const auto reply = co_await context.peers.Call<TakeOverReply>(
        successor.GetPeerAddress(), PeerService::kMembership,
        MembershipRequest(TakeOverRequest{primary.epoch()}), kPeerTimeout);
    // The successor's connections were slow, and it will accept a later request.
    if (!reply && reply.error().code == ErrorCode::kLimitExceeded) {
      state.asked_learner = earlier_learner;
      continue;
    }
    if (!reply) {
      LogInfo("{}: {} did not take over: {}", context.GetName(), successor.node, reply.error());
    }
    skipped_voter = successor.copy;
    co_await runtime.Sleep(reply ? kPeerTimeout : kSuspicionTimeout);
  }
}

}  // namespace pinkv
