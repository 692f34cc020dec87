#include "cluster/election/serving_lease.h"

#include <utility>

#include "cluster/membership/heartbeat_schedule.h"
#include "cluster/membership/recovery_fence.h"

namespace pinkv {
namespace {

constexpr Duration kCheckInterval = 1s;
// Leaves time for several attempts, each of which may wait for the timeouts of etcd and the nodes.
constexpr Duration kMinRemainingDuration = kServingLeaseDuration * 2 / 3;

Task<bool> ConfirmEpochIsUnfenced(CopyContext& context, ShardMetadata& metadata, Epoch epoch) {
  if (co_await metadata.Refresh()) co_return GetFenceEpoch(metadata.record()) <= epoch;
  co_return co_await context.ask_most_nodes(metadata.record(), epoch);
}

}  // namespace

Task<> RenewServingLease(CopyContext& context, ShardMetadata& metadata, Primary& primary) {
  Runtime& runtime = context.runtime;
  // An acknowledgement that arrives right after a pause may be old. One that arrives a whole
  // interval after a check was sent after that check.
  MonotonicTime earlier_check_time;
  MonotonicTime previous_check_time;
  while (true) {
    const MonotonicTime now = runtime.Now();
    if (earlier_check_time != MonotonicTime{} &&
        primary.HaveAllMembersAcknowledgedSince(previous_check_time)) {
      primary.ExtendLease(earlier_check_time + kServingLeaseDuration);
    }
    earlier_check_time = std::exchange(previous_check_time, now);
    if (metadata.record().node_count > 0 && primary.lease_end() < now + kMinRemainingDuration &&
        co_await ConfirmEpochIsUnfenced(context, metadata, primary.epoch())) {
      primary.ExtendLease(now + kServingLeaseDuration);
    }
    co_await runtime.SleepUntil(GetNextHeartbeatTime(runtime.Now() + kCheckInterval));
  }
}

}  // namespace pinkv
