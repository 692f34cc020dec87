#include "replication/handover.h"

#include "base/logging.h"
#include "replication/timeouts.h"

namespace pinkv {
namespace {

// The time that a successor may need to apply the log grows from the first to the second while the
// handover is postponed.
constexpr Duration kMinApplyTimeout = 25ms;
constexpr Duration kMaxApplyTimeout = 200ms;
// How long a handover may be postponed.
constexpr Duration kMaxPlannedDelay = 20s;
constexpr Duration kMaxResignationDelay = 1s;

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

Task<> RequestTakeovers(CopyContext& context, const ShardMetadata& metadata, Primary& primary,
                        const bool& is_resigning) {
  Runtime& runtime = context.runtime;
  // A voter that was asked and did not take over is skipped once.
  CopyId skipped_voter;
  MonotonicTime due_time = kNoDeadline;
  while (true) {
    co_await runtime.Sleep(kHeartbeatInterval);
    MemberHealthMap health = primary.GetMemberHealth();
    health.erase(std::exchange(skipped_voter, {}));
    // A wrong clock is corrected, so it is no reason to refuse an urgent handover.
    const bool must_leave = is_resigning || primary.IsLocalDiskLagging();
    // A lost node may keep its quorum through one replica, but not reach the copy that replaces it.
    const ClusterView& view = *context.cluster.view();
    const bool is_lost = view.HasNodeFlag(context.self.node, &NodeRecord::is_lost);
    if (!must_leave) {
      for (const CopyId copy : context.wrong_clocks) health.erase(copy);
      for (const Member& member : metadata.record().members) {
        if (is_lost && view.HasNodeFlag(member.node, &NodeRecord::is_down))
          health.erase(member.copy);
      }
    }
    const Member* chosen =
        ChooseSuccessor(metadata.record(), metadata.placement(), health,
                        must_leave || is_lost || context.wrong_clocks.contains(context.self.copy));
    if (chosen == nullptr) {
      if (runtime.Now() - 2 * kMaxPlannedDelay > due_time) due_time = kNoDeadline;
      continue;
    }
    const Member successor = *chosen;
    primary.FlushFeeds(kPeerTimeout);

    due_time = std::min(due_time, runtime.Now());
    const Duration delay = runtime.Now() - due_time;
    const bool is_urgent = is_resigning || context.cluster.view()->HasNodeFlag(
                                               context.self.node, &NodeRecord::is_disk_full);
    const Duration max_delay = is_urgent ? kMaxResignationDelay : kMaxPlannedDelay;
    if (delay < max_delay && !primary.IsLocalDiskLagging()) {
      const Duration timeout = kMinApplyTimeout + (kMaxApplyTimeout - kMinApplyTimeout) *
                                                      (delay / 1ms) / (max_delay / 1ms);
      if (!co_await WaitUntilLogIsApplied(context, primary, successor.copy, timeout)) {
        runtime.ReachProbe("handover.postponed");
        if (is_resigning) skipped_voter = successor.copy;
        continue;
      }
    }

    LogInfo("{}: asks {} to take over", context.GetName(), successor.node);
    context.store.context().scheduler.PauseTransfers(runtime, kHandoverTransferPause);
    const auto reply = co_await context.peers.Call<TakeOverReply>(
        successor.GetPeerAddress(), PeerService::kMembership,
        MembershipRequest(TakeOverRequest{primary.epoch()}), kPeerTimeout);
    // The successor's connections were slow, and it will accept a later request.
    if (!reply && reply.error().code == ErrorCode::kLimitExceeded) continue;
    skipped_voter = successor.copy;
    co_await runtime.Sleep(reply ? kPeerTimeout : kSuspicionTimeout);
  }
}

}  // namespace pinkv
