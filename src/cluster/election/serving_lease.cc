#include "cluster/election/serving_lease.h"

#include <utility>

#include "cluster/membership/heartbeat_schedule.h"
#include "cluster/membership/recovery_fence.h"

namespace pinkv {
namespace {

constexpr Duration kCheckInterval = 1s;
// Leaves time for two attempts.
constexpr Duration kMinRemainingDuration = kServingLeaseDuration * 2 / 3;
constexpr Duration kRenewalTimeout = 8s;
// How long etcd may take before the nodes are asked too.
constexpr Duration kEtcdWaitTime = 50ms;

}  // namespace

Task<Status> ConfirmEpochIsUnfenced(CopyContext& context, ShardMetadata& metadata, Epoch epoch) {
  std::optional<Status> etcd_result;
  std::optional<bool> do_most_nodes_agree;
  Notifier changed(context.runtime);
  const auto read_etcd = [&]() -> Task<> {
    etcd_result = co_await metadata.Refresh();
    changed.NotifyAll();
  };
  const auto ask_nodes = [&]() -> Task<> {
    do_most_nodes_agree = co_await context.ask_most_nodes(metadata.record(), epoch);
    changed.NotifyAll();
  };
  TaskScope scope(context.runtime);
  scope.Spawn(read_etcd());
  co_await changed.WaitFor(kEtcdWaitTime);
  scope.Spawn(ask_nodes());
  while (!(etcd_result && *etcd_result) && !do_most_nodes_agree.value_or(false)) {
    if (etcd_result && do_most_nodes_agree) {
      co_return MakeError(ErrorCode::kUnavailable, "neither most nodes nor etcd answer: {}",
                          etcd_result->error());
    }
    co_await changed.Wait();
  }
  if (GetFenceEpoch(metadata.record()) <= epoch) co_return {};
  co_return MakeError(ErrorCode::kConflict, "`pinkv recover-shard` has ended epoch {}", epoch);
}

Task<> RenewServingLease(CopyContext& context, ShardMetadata& metadata, Primary& primary,
                         std::optional<Epoch> unreserved_base_epoch) {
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
    if (HoldsReservation(metadata.record(), primary.epoch(), context.self.copy)) {
      unreserved_base_epoch.reset();
    }
    if (HasLoggedMembership(metadata.record()) &&
        primary.lease_end() < now + kMinRemainingDuration &&
        co_await WithTimeout(
            runtime, kRenewalTimeout,
            ConfirmEpochIsUnfenced(context, metadata,
                                   unreserved_base_epoch.value_or(primary.epoch())))) {
      primary.ExtendLease(now + kServingLeaseDuration);
    }
    co_await runtime.SleepUntil(GetNextHeartbeatTime(runtime.Now() + kCheckInterval));
  }
}

}  // namespace pinkv
