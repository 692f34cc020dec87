#include "server/execution/admission_control.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "storage/store/transaction.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 100us;
constexpr Duration kDelayPollInterval = 5ms;
// The throttle's answer takes a tenth of a small write. It holds for so much log within one turn.
constexpr uint64_t kBytesPerThrottleCheck = 8 * kKiB;
// Then the script or block whose staged members keep the memtable from rotating fails. A small one
// is not the cause: a single command is, which ends by itself.
constexpr Duration kMaxMemberWriteStop = 1s;
constexpr uint64_t kMinRolledBackBytes = 8 * kMiB;
// Fewer writers wait for the throttle's pace, and not for each other.
constexpr size_t kMinThrottleQueueLength = 64;

Refusal RefuseRequest(ClientState& client, SlotId slot, Refusal refusal) {
  client.RecordRefusal(slot, refusal, /*starts_draining=*/false);
  return refusal;
}

// A redirect would make a watching client send its block to the new primary, where it watches
// nothing. So a former primary answers its reads, until it has had to refuse one of its requests.
bool MayReadOnReplica(const ClientState& client, const AdmissionRequest& request) {
  if (request.is_write) return false;
  return client.allows_replica_reads ||
         (client.watch != nullptr && request.starts_transaction &&
          client.FindRefusal(request.slot, ServingRole::kPrimary) == nullptr);
}

}  // namespace

std::optional<Refusal> RepeatEarlierRefusal(ClientState& client, std::optional<SlotId> slot,
                                            ServingRole role) {
  const Refusal* earlier = client.FindRefusal(slot, role);
  if (earlier == nullptr) [[likely]]
    return std::nullopt;
  Refusal refusal = *earlier;
  refusal.is_repetition = true;
  // The retry of a replica read goes to the primary, so it need not be told from its pipeline.
  client.RecordRefusal(slot, refusal, /*starts_draining=*/role == ServingRole::kPrimary);
  return refusal;
}

Admission AdmissionControl::Admit(ClientState& client, const AdmissionRequest& request) {
  if (request.retry_cause) [[unlikely]] {
    if (HasRoutingTime(client)) return AdmissionEvent::kRetryDelay;
    return RefuseRequest(client, request.slot, Refusal::ForCause(request.retry_cause->message));
  }
  // Each wait raises the size class, so these attempts need no timeout.
  if (request.awaited_staging_bytes > 0) return AdmissionEvent::kStagingPermit;
  if (MustYieldToKeyCount(request)) return AdmissionEvent::kKeyCount;

  Admission admission = AdmitToRoute(client, request);
  const ServingRole* role = std::get_if<ServingRole>(&admission);
  if (role == nullptr || *role != ServingRole::kPrimary || !request.starts_transaction) {
    return admission;
  }
  if (request.may_write_members && copy_->store.throttle().AreMemberWritesDelayed()) {
    return AdmissionEvent::kMemtableRotation;
  }
  return admission;
}

Admission AdmissionControl::AdmitToRoute(ClientState& client, const AdmissionRequest& request) {
  const bool allows_replica = MayReadOnReplica(client, request);
  const Route route = router_.FindRoute(
      request.slot, allows_replica ? client.routing.replica_read : ReplicaRead::kForbidden);
  if (!route.IsLocal()) [[unlikely]] {
    if (route.kind == Route::kNeedsReadIndex) return AdmissionEvent::kReadIndex;
    if (!route.IsKnown() && HasRoutingTime(client)) return AdmissionEvent::kRouteChange;
    return RefuseRequest(client, request.slot, MakeRouteRefusal(route, request.slot));
  }
  if (client.HasBarrierBefore(copy_->replicator.generation())) {
    return AdmissionEvent::kEarlierReplies;
  }
  const ServingRole role =
      route.kind == Route::kReplica ? ServingRole::kReplica : ServingRole::kPrimary;
  if (std::optional<Refusal> refusal = RepeatEarlierRefusal(client, request.slot, role)) {
    runtime_.ReachProbe("client.refusal_repeated");
    return std::move(*refusal);
  }
  if (request.is_write && MustWaitToWrite(client)) return AdmissionEvent::kWriteThrottle;
  return role;
}

bool AdmissionControl::MustWaitToWrite(const ClientState& client) {
  const MonotonicTime now = runtime_.Now();
  const LogAddress end = copy_->store.GetPendingEnd();
  if (now == unthrottled_time_ && end < unthrottled_end_) [[likely]] {
    return false;
  }
  const WriteThrottle& throttle = copy_->store.throttle();
  if (throttle.IsAdmissionDelayed()) return !client.is_write_admitted || throttle.IsOverloaded();
  unthrottled_time_ = now;
  unthrottled_end_ = end + kBytesPerThrottleCheck;
  return false;
}

Task<> AdmissionControl::WaitForWriteThrottle(ClientState& client) {
  const MonotonicTime start_time = runtime_.Now();
  const bool is_queued = ++throttled_request_count_ > kMinThrottleQueueLength;
  const absl::Cleanup count_end = [this] { --throttled_request_count_; };
  co_await copy_->store.throttle().WaitForAdmission();
  const MonotonicTime now = runtime_.Now();
  const Duration delay = is_queued ? now - start_time : 0s;
  overload_detector_.AddSample(now, OverloadDetector::kWriteThrottle, delay);
  client.is_write_admitted =
      !overload_detector_.ExceedsDelayLimit(now, delay) || !client.TryRefuseBatch();
}

void AdmissionControl::RollBackLargestProcedure() {
  const auto largest = std::ranges::max_element(procedures_, {}, [](const RunningProcedure& entry) {
    return entry.transaction.EstimateStagedBytes();
  });
  if (largest != procedures_.end() &&
      largest->transaction.EstimateStagedBytes() >= kMinRolledBackBytes) {
    runtime_.ReachProbe("client.procedure_rolled_back");
    largest->transaction.RevokeStagedMemory();
  }
}

bool AdmissionControl::IsKeyCountWaiting() const {
  return copy_ != nullptr && copy_->store.is_writing() && copy_->store.AreLongWritesDelayed();
}

// Starts the routing timeout if necessary. Returns false once it has expired.
bool AdmissionControl::HasRoutingTime(ClientState& client) {
  const MonotonicTime now = runtime_.Now();
  client.routing.deadline = std::min(client.routing.deadline, now + kRoutingTimeout);
  return now < client.routing.deadline;
}

Task<> AdmissionControl::WaitForEvent(ClientState& client, AdmissionRequest& request,
                                      AdmissionEvent event) {
  const QueuedRequestScope queued(client);
  switch (event) {
    case AdmissionEvent::kRetryDelay:
      request.retry_cause.reset();
      co_await runtime_.Sleep(kRetryDelay);
      co_return;
    case AdmissionEvent::kStagingPermit:
      runtime_.ReachProbe("client.staging_refused");
      co_return co_await request.staging_reservation->Acquire(
          std::exchange(request.awaited_staging_bytes, 0));
    case AdmissionEvent::kKeyCount: {
      request.yields_to_key_count = false;
      const MonotonicTime deadline = runtime_.Now() + kRoutingTimeout;
      const auto is_delayed = [&] { return IsKeyCountWaiting() && runtime_.Now() < deadline; };
      co_return co_await PollWhileDelayed(key_count_poller_, is_delayed);
    }
    case AdmissionEvent::kRouteChange:
      // Otherwise the requests that wait for its permit would time out one after another.
      if (request.staging_reservation != nullptr) request.staging_reservation->Release();
      co_await router_.changed().Wait(client.routing.deadline);
      co_return;
    case AdmissionEvent::kReadIndex: {
      // The index must cover the writes that this client made while the copy was primary.
      co_await client.WaitForEarlierReplies();
      const Status status = co_await copy_->replicator.WaitForReadIndex();
      client.routing.replica_read = status ? ReplicaRead::kAtReadIndex : ReplicaRead::kForbidden;
      co_return;
    }
    case AdmissionEvent::kEarlierReplies:
      co_return co_await client.WaitForEarlierReplies();
    case AdmissionEvent::kWriteThrottle:
      co_return co_await WaitForWriteThrottle(client);
    case AdmissionEvent::kMemtableRotation: {
      const MonotonicTime deadline = runtime_.Now() + kMaxMemberWriteStop;
      const auto is_delayed = [&] {
        const WriteThrottle& throttle = copy_->store.throttle();
        if (runtime_.Now() >= deadline && throttle.AreMemberWritesStopped()) {
          RollBackLargestProcedure();
        }
        return throttle.AreMemberWritesDelayed();
      };
      co_return co_await PollWhileDelayed(rotation_poller_, is_delayed);
    }
  }
}

Task<std::optional<Refusal>> AdmissionControl::WaitForRoute(ClientState& client, SlotId slot,
                                                            bool is_write) {
  AdmissionRequest request{.slot = slot, .is_write = is_write};
  while (true) {
    Admission admission = Admit(client, request);
    if (std::holds_alternative<ServingRole>(admission)) co_return std::nullopt;
    if (auto* refusal = std::get_if<Refusal>(&admission)) co_return std::move(*refusal);
    co_await WaitForEvent(client, request, std::get<AdmissionEvent>(admission));
  }
}

// If every delayed request polled, thousands would starve the transactions that they wait for.
Task<> AdmissionControl::PollWhileDelayed(Semaphore& poller, absl::FunctionRef<bool()> is_delayed) {
  const Semaphore::Permit permit = co_await poller.Acquire();
  while (is_delayed()) {
    runtime_.ReachProbe("client.write_delay_polled");
    co_await runtime_.Sleep(kDelayPollInterval);
  }
}

}  // namespace pinkv
