// Decides whether a request on a slot runs now, waits for an event, or is refused.
//
// Admit never suspends, and holds every condition that precedes a transaction. WaitForEvent only
// waits: whatever ended the wait, the caller asks Admit again.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <variant>

#include "server/execution/client_state.h"
#include "server/execution/overload_detector.h"
#include "storage/store/uncommitted_member_limiter.h"

namespace pinkv {

class Transaction;

// A request as admission sees it. It lasts across the request's attempts.
struct AdmissionRequest {
  SlotId slot;
  bool is_write = false;
  // Without this, the request only needs its route, and the members below do not apply.
  bool starts_transaction = false;
  bool needs_clock_check = false;
  bool may_write_members = false;
  // A script or EXEC that writes. It waits only once, so a series of counts cannot starve it.
  bool yields_to_key_count = false;
  StagingReservation* staging_reservation = nullptr;
  // Unless 0, the last attempt found no permit for that many bytes of members.
  uint64_t awaited_staging_bytes = 0;
  // Why the last attempt failed. The request is refused with it after its timeout.
  std::optional<Error> retry_cause{};
};

enum class AdmissionEvent : uint8_t {
  kRetryDelay,
  kStagingPermit,
  kKeyCount,  // See Store::AreLongWritesDelayed.
  kRouteChange,
  kReadIndex,
  kEarlierReplies,
  kWriteThrottle,
  kMemtableRotation,
};

// Run at once in this role, wait for this event, or reply with this refusal.
using Admission = std::variant<ServingRole, AdmissionEvent, Refusal>;

// A script or a MULTI block that writes, while it runs.
struct RunningProcedure : IntrusiveListHook {
  explicit RunningProcedure(Transaction& transaction) : transaction(transaction) {}

  Transaction& transaction;
};

class AdmissionControl {
 public:
  // `copy` is null on the seed port, where no request runs.
  AdmissionControl(Runtime& runtime, RequestRouter& router, ServedCopy* copy)
      : runtime_(runtime), router_(router), copy_(copy) {}

  // If the request may run, the store accepts writes if it is one, a replica has its read index,
  // and no earlier request of its pipeline on its slot was refused. A refusal is recorded in
  // `client`.
  Admission Admit(ClientState& client, const AdmissionRequest& request);
  Task<> WaitForEvent(ClientState& client, AdmissionRequest& request, AdmissionEvent event);
  // For a request without a transaction. Returns once it may run, or else with its refusal.
  Task<std::optional<Refusal>> WaitForRoute(ClientState& client, SlotId slot, bool is_write);

  void AddProcedure(RunningProcedure& procedure) { procedures_.push_back(procedure); }
  OverloadDetector& overload_detector() { return overload_detector_; }

  bool MustYieldToKeyCount(const AdmissionRequest& request) const {
    return request.yields_to_key_count && IsKeyCountWaiting();
  }

 private:
  Admission AdmitToRoute(ClientState& client, const AdmissionRequest& request);
  bool MustWaitToWrite(const ClientState& client);
  Task<> WaitForWriteThrottle(ClientState& client);
  void RollBackLargestProcedure();
  bool IsKeyCountWaiting() const;
  bool HasRoutingTime(ClientState& client);
  Task<> PollWhileDelayed(Semaphore& poller, absl::FunctionRef<bool()> is_delayed);

  Runtime& runtime_;
  RequestRouter& router_;
  ServedCopy* const copy_;
  IntrusiveList<RunningProcedure> procedures_;
  OverloadDetector overload_detector_;
  size_t throttled_request_count_ = 0;
  // The throttle admits every write at this time, while the log ends before this address.
  MonotonicTime unthrottled_time_;
  LogAddress unthrottled_end_;
  // Held by the one request that polls for that event.
  Semaphore key_count_poller_{runtime_, 1};
  Semaphore rotation_poller_{runtime_, 1};
};

// The refusal of a request on `slot`, or on the whole shard, that follows a refused one. It is
// recorded in `client`.
std::optional<Refusal> RepeatEarlierRefusal(ClientState& client, std::optional<SlotId> slot,
                                            ServingRole role);

}  // namespace pinkv
