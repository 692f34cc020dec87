// Selects the requests of one connection that an overloaded port refuses, and keeps their order.
//
// The decision is made for each batch, before its disk reads and locks:
//   - A client that waits for its replies is judged once per pipeline, so a pipeline of any length
//     does not count as its own queue.
//   - A multiplexer, which keeps sending while it has unanswered requests, is judged by the age of
//     each batch.
//
// The rule of pipeline order in pipeline_refusals.h applies. Such a refusal is never that of a held
// reply, and it must not hold the replies of a multiplexer, so its pipeline is tracked here. It
// covers the later requests on its slot until it has been sent, and the input has then resumed
// after a pause of `required_pause_`. To let an immediate retry through, the last refusal is held
// for that pause, but only until more input arrives. See journal/admission-control.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>

#include "runtime/async/input_timer.h"
#include "server/connection/reply_queue.h"
#include "server/execution/overload_detector.h"

namespace pinkv {

struct ClientPort;

class LoadShedder {
 public:
  LoadShedder(ClientPort& port, Socket& socket, ReplyQueue& replies, uint64_t client_id);

  // Called around each wait for input.
  void BeginReceive() { partial_request_bytes_ = socket_.input().size(); }
  void EndReceive();
  // For a connection whose client has closed it. True if it has left before its new input is
  // parsed.
  bool IsInputAbandoned() const;
  // For the batch that was parsed last. Returns true if its requests on slots are refused.
  bool JudgeBatch();
  // Refuses the rest of the running batch, unless it belongs to a pipeline that has been admitted.
  bool TryRefuseBatch();
  void RefuseBatch() { is_batch_refused_ = timer_ != nullptr; }

  // The next two are those of ClientState.
  const Refusal* FindRefusal(std::optional<SlotId> slot) const {
    return is_batch_refused_ || !refused_slots_.empty() ? FindOverloadRefusal(slot) : nullptr;
  }
  void RecordRefusal(std::optional<SlotId> slot, const Refusal& refusal);

 private:
  bool IsMultiplexer() const;
  void UpdateRequiredPause(const InputTimes& times, bool has_unanswered_requests);
  void EndRefusals(const InputTimes& times);
  MonotonicTime EstimateArrivalTime() const;
  Duration EstimateDiskDelay(MonotonicTime now);
  Duration EstimateCommitDelay(MonotonicTime now);
  OverloadDetector& GetDetector() const;
  const Refusal* FindOverloadRefusal(std::optional<SlotId> slot) const;

  ClientPort& port_;
  Socket& socket_;
  ReplyQueue& replies_;
  const InputTimer* const timer_;  // Null if nothing is refused.
  const uint64_t client_id_;
  Duration required_pause_ = kPipelineEndGap;
  size_t partial_request_bytes_ = 0;
  // The size of the input at the last receive, and of its part that follows the last batch.
  size_t received_bytes_ = 0;
  size_t unjudged_bytes_ = 0;
  bool starts_pipeline_ = true;  // Of the next batch.
  bool is_batch_refusable_ = false;
  bool is_batch_refused_ = false;
  bool is_input_late_ = false;  // The loop, and not the disk, is why.
  // No request is retried without the earlier ones, so this lasts as long as `refused_slots_`.
  bool has_forbidden_retry_ = false;
  StandingDelayMonitor backlog_monitor_;
  uint64_t sent_reply_count_at_receive_ = 0;
  // The number of the first refusal of each slot. The key kSlotCount stands for all slots.
  absl::flat_hash_map<uint16_t, uint64_t> refused_slots_;
  MemoryReservation reservation_;
};

}  // namespace pinkv
