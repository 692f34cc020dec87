// Selects the requests of one connection that an overloaded port refuses, and keeps their order.
//
// The decision is made for each batch, before its disk reads and locks:
//   - A client that waits for its replies is judged once per pipeline, so a pipeline of any length
//     does not count as its own queue.
//   - A multiplexer, which keeps sending while it has unanswered requests, is judged by the age of
//     each batch.
//   - On a congested port, all input of a turn is refused if its oldest request is late.
//   - If only the disk is late, a multiplexer or a single request is refused only if it would read.
//     That includes input that is late because earlier batches of its connection read the disk.
//
// The rule of pipeline order in pipeline_refusals.h applies. Such a refusal is never that of a held
// reply, and it must not hold the replies of a multiplexer, so the states of pipeline_end.h are
// tracked here. To let an immediate retry through, the last refusal is held until its pipeline
// ends. More input releases it, and has its first reply held instead. Once a pipeline has used up
// its pauses, only the last reply is held, so that a client that waits for it makes a pause before
// its next pipeline. See journal/admission-control.md.
#pragma once

#include <cstdint>
#include <optional>

#include "runtime/async/input_timer.h"
#include "server/connection/refused_slots.h"
#include "server/connection/reply_queue.h"
#include "server/execution/overload_detector.h"

namespace pinkv {

struct ClientPort;

class LoadShedder {
 public:
  LoadShedder(ClientPort& port, Socket& socket, ReplyQueue& replies, uint64_t client_id);

  // Called before each wait for input, when the input arrives, and when the socket returns it.
  void BeginReceive() {
    partial_request_bytes_ = socket_.input().size();
    if (pauses_.IsExhausted()) HoldLastReplyOfRefusedMultiplexer();
  }
  void EndWaitForInput();
  void EndReceive();
  // Called when a congested port gives the connection its turn.
  void RecordResumption() { was_paused_ = true; }
  // After a batch. False if the rest of the input is cheap, or would be late by its next turn.
  bool IsTurnOver() const { return !is_batch_refused_ && !IsMultiplexer(); }
  // For a connection whose client has closed it. True if the client has given up on a pipeline that
  // has not started, which the port then records. `is_paused` if that has yet to be received.
  bool DetectAbandonedInput(bool is_paused);
  // For the batch that was parsed last. Returns true if it must not read the disk: its requests on
  // slots are then refused, or only those that would.
  bool JudgeBatch(size_t request_count);
  // Called before each request of the batch.
  void JudgeRequest(const Request& request, bool is_in_multi) {
    is_request_refused_ = are_reads_refused_ && (is_in_multi || MayReadDisk(request));
  }
  // Refuses the rest of the running batch, unless it belongs to a pipeline that has been admitted.
  bool TryRefuseBatch();
  bool is_batch_refused() const { return is_batch_refused_; }
  void RefuseBatch() { is_batch_refused_ = timer_ != nullptr; }

  // The next two are those of ClientState.
  const Refusal* FindRefusal(std::optional<SlotId> slot) const {
    return is_batch_refused_ || is_request_refused_ || !refused_slots_.empty()
               ? FindOverloadRefusal(slot)
               : nullptr;
  }
  void RecordRefusal(std::optional<SlotId> slot, const Refusal& refusal);

 private:
  bool IsMultiplexer() const;
  // True if input that arrives at `time` starts no pipeline, even if every request is answered.
  bool IsRefusedMultiplexer(MonotonicTime time) const;
  void HoldLastReplyOfRefusedMultiplexer();
  MonotonicTime GetPipelineEndTime() const;
  bool MayReadDisk(const Request& request) const;
  void CountPauses(const InputTimes& times);
  void EndRefusals(const InputTimes& times);
  MonotonicTime EstimateArrivalTime() const;
  // Called once per batch of a multiplexer. True for a short time after one that may have waited
  // for the disk. `was_admitted` is that of the previous batch.
  bool DetectRecentDiskWait(MonotonicTime now, bool was_admitted);
  Duration EstimateDiskDelay(MonotonicTime now);
  Duration EstimateCommitDelay(MonotonicTime now);
  OverloadDetector& GetDetector() const;
  const Refusal* FindOverloadRefusal(std::optional<SlotId> slot) const;

  ClientPort& port_;
  Socket& socket_;
  ReplyQueue& replies_;
  const InputTimer* const timer_;  // Null if nothing is refused.
  const uint64_t client_id_;
  // Falls with the pauses behind unanswered requests, and rises with the others. See IsMultiplexer.
  Duration pause_credit_ = kPipelineEndGap;
  PipelinePauses pauses_;  // Of the current pipeline.
  MonotonicTime last_refusal_time_ = MonotonicTime::min();
  MonotonicTime disk_wait_end_time_ = MonotonicTime::min();
  uint64_t disk_read_counter_ = 0;  // The port's, at the last DetectRecentDiskWait.
  size_t partial_request_bytes_ = 0;
  // The size of the input at the last receive, and of its part that follows the last batch.
  size_t received_bytes_ = 0;
  size_t unjudged_bytes_ = 0;
  bool starts_pipeline_ = true;  // Of the next batch.
  bool is_batch_refusable_ = false;
  bool is_batch_refused_ = false;
  bool are_reads_refused_ = false;  // Of the disk, in the running batch.
  bool is_batch_admitted_ = false;  // By JudgeBatch, together with its disk reads.
  bool is_request_refused_ = false;
  bool is_turn_refused_ = false;  // So is the rest of the received input.
  bool is_input_late_ = false;    // The loop, and not the disk, is why.
  // No request is retried without the earlier ones, so this lasts as long as `refused_slots_`.
  bool has_forbidden_retry_ = false;
  StandingDelayMonitor backlog_monitor_;
  uint64_t sent_reply_count_at_receive_ = 0;
  // The state at EndWaitForInput.
  MonotonicTime wait_end_time_;
  uint64_t sent_reply_count_at_wait_end_ = 0;
  MonotonicTime send_time_at_wait_end_;
  bool has_unanswered_requests_ = false;
  bool is_last_reply_held_ = false;  // By HoldLastReplyOfRefusedMultiplexer.
  bool was_paused_ = false;          // Before the next batch.
  RefusedSlots refused_slots_;
};

}  // namespace pinkv
