// The retryable errors of a connection's current pipeline.
//
// The rule of pipeline order: once a request is refused, every later request of its pipeline on
// that slot gets the same error, because the client will repeat the refused ones. A later request
// is in one of three states, and each has one check:
//   - Not started: FindRefusal, at its admission.
//   - Running: FindRefusal again, at its commit.
//   - Executed, with a held reply: FindRefusalOfHeldReply, before that is sent. It must be a read,
//     so a held reply is never refused while a later write of the connection may commit.
//
// pipeline_end.h defines the end of a pipeline. To tell a retry from its remainder, the connection
// drains its input: it holds its replies until the input pauses.
//
// A refusal that a primary repeats waits for the commits of other slots, so a busy slot may always
// have an unsent one. Those stop counting when the input has been drained for the second time.
#pragma once

#include <map>
#include <optional>

#include "base/memory_quota.h"
#include "cluster/election/replicator.h"
#include "runtime/async/input_timer.h"
#include "server/execution/pipeline_end.h"
#include "server/execution/refusal.h"

namespace pinkv {

// How long a connection without input keeps its expired refusals, for RenewRedirects. Clients have
// refreshed their slot maps by then.
inline constexpr Duration kExpiredRefusalRetention = 5s;

// Replies are numbered from 0. A `slot` of nullopt stands for a request on the whole shard.
class PipelineRefusals {
 public:
  // `timer` is that of the connection's socket, and may be null.
  PipelineRefusals(Executor& executor, MemoryQuota& quota, const InputTimer* timer)
      : executor_(executor), timer_(timer), reservation_(quota) {}

  bool empty() const { return refusals_.empty(); }
  // `starts_draining` marks a refusal that a primary only repeats. Any refusal but a redirect
  // drains too. Without client memory for `slot`, the refusal applies to the whole shard.
  void AddRefusal(std::optional<SlotId> slot, Refusal refusal, uint64_t reply_number,
                  bool starts_draining);
  // For the first unsent reply, a read on `slot`. `finished_reply_count` includes the held replies.
  void AddRefusalOfHeldReplies(SlotId slot, Refusal refusal, uint64_t finished_reply_count);
  // The error that replaces the held read `reply_number`, or null. Valid until the next other call.
  const Refusal* FindRefusalOfHeldReply(SlotId slot, uint64_t reply_number) const;
  // The error for the request that is executing, or null. Valid until the next other call.
  const Refusal* FindRefusal(std::optional<SlotId> slot, ServingRole role) const;

  // On an idle connection, makes the redirects cover the next input, however late it is. Their
  // targets may be gone by then, so they name `own_endpoint` instead.
  void RenewRedirects(const Endpoint& own_endpoint);

  // For READONLY, with which a client answers the redirect of a read.
  void AllowReplicaReads();

  // Called around each wait for input.
  void BeginReceive(bool has_partial_request);
  void EndReceive();
  // For the pauses of the sender during which the connection did not wait for input.
  void CountInputPauses(Duration pause_sum);
  // Called with the number of replies sent so far, and periodically unless empty().
  void RecordSentReplies(uint64_t reply_count) {
    sent_reply_count_ = reply_count;
    if (!empty()) UpdateIdleState();
  }

  bool is_draining() const { return is_draining_; }
  // While is_draining(), replies are held until this time. Input may advance it.
  MonotonicTime GetDrainDeadline() const;
  // Called at that deadline. It has no effect within a request.
  void FinishDraining();

 private:
  struct Entry {
    Refusal refusal;
    // It covers the input that began to arrive before this many replies were sent.
    uint64_t reply_count = 0;
    uint64_t original_reply_count = 0;  // The same without the primary's repetitions.
    uint64_t held_reply_end = 0;        // It replaces the held reads with a lower number.
    Duration expiry_idle_time;
    // For what a replica could execute. A repetition does not extend it: without draining, a busy
    // slot would be redirected forever.
    Duration replica_expiry_idle_time{};
  };

  bool CoversRequest(const Entry& entry, ServingRole role) const;
  // Whether every refusal is sent, and the connection waits for a new request.
  bool IsIdle() const;
  // Starts or stops the idle time, and removes the refusals after kExpiredRefusalRetention.
  void UpdateIdleState();
  // Called when input ends a wait that began at `start_time`. The first result is the time that the
  // sender is known to have paused for, and the second an estimate.
  Duration MeasureSilence(MonotonicTime start_time) const;
  Duration EstimatePause(MonotonicTime start_time) const;
  MonotonicTime GetSilenceStartTime(MonotonicTime wait_start_time) const;
  void RemoveRefusalsIfExpired();
  void RemoveRefusals();

  Executor& executor_;
  const InputTimer* const timer_;
  std::map<std::optional<SlotId>, Entry> refusals_;
  MemoryReservation reservation_;
  uint64_t last_reply_number_ = 0;  // The maximum in `refusals_`.
  Duration last_expiry_idle_time_{};
  uint64_t sent_reply_count_ = 0;
  // When the current input began to arrive.
  uint64_t sent_reply_count_at_input_ = 0;
  std::optional<MonotonicTime> receive_start_time_;
  bool has_partial_request_ = false;
  // The sum of the pauses while IsIdle(). One that ends a pipeline counts as kMaxPipelinePauseSum.
  Duration idle_time_{};
  std::optional<MonotonicTime> idle_start_time_;
  bool is_renewed_ = false;  // Idle time does not count until the next input.
  bool is_draining_ = false;
  bool has_drained_ = false;  // Since `refusals_` was last empty.
  PipelinePauses drain_pauses_;
};

}  // namespace pinkv
