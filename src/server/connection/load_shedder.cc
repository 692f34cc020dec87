#include "server/connection/load_shedder.h"

#include <algorithm>
#include <utility>

#include "server/connection/client_session.h"
#include "server/connection/connection_guards.h"

namespace pinkv {
namespace {

// Each pause behind an unanswered request takes this fraction of its length from the credit.
constexpr int kPauseCreditDivisor = 4;
// Such a client has sent for kPipelineEndGap without waiting for its replies.
constexpr Duration kMaxMultiplexerCredit = kPipelineEndGap - kPipelineEndGap / kPauseCreditDivisor;
// InputTimes::silence omits the time since the last poll for input.
constexpr Duration kHoldMargin = 10ms;
// A client that waits for a refusal sends nothing else, which spares a saturated loop.
constexpr Duration kLateRefusalDelay = 800ms;
// On a congested port, a read also waits for a few long turns of the loop.
constexpr Duration kMaxCongestedDiskDelay = 250ms;
// With fewer waiting for it, the disk may be slow, but has no queue that refusals would shorten.
constexpr uint64_t kMinQueuedReadCount = 32;
// In an overload, each of those may be a full batch of a multiplexer.
constexpr uint64_t kMinOverloadedReadCount = 4;
// With fewer unsent replies, a connection is not what delays the commits.
constexpr size_t kMinQueuedReplyCount = 64;

}  // namespace

LoadShedder::LoadShedder(ClientPort& port, Socket& socket, ReplyQueue& replies, uint64_t client_id)
    : port_(port),
      socket_(socket),
      replies_(replies),
      timer_(port.context.copy != nullptr ? socket.FindInputTimer() : nullptr),
      client_id_(client_id),
      refused_slots_(port.context.counters.client_memory) {}

OverloadDetector& LoadShedder::GetDetector() const {
  return port_.executor.admission().overload_detector();
}

bool LoadShedder::IsMultiplexer() const { return pause_credit_ <= kMaxMultiplexerCredit; }

// Refusals answer all requests of a multiplexer at once. If a new pipeline began there, its slots
// would stay refused for most of the overload.
bool LoadShedder::IsRefusedMultiplexer(MonotonicTime time) const {
  return pauses_.IsExhausted() && IsMultiplexer() &&
         time < last_refusal_time_ + kMaxPipelinePauseSum;
}

// The input of a client that sends long pipelines back to back looks like that of a multiplexer.
// But only a multiplexer goes on sending without this reply.
void LoadShedder::HoldLastReplyOfRefusedMultiplexer() {
  if (partial_request_bytes_ > 0 || !IsRefusedMultiplexer(port_.context.runtime.Now())) return;
  is_last_reply_held_ = true;
  replies_.HoldLastReply(timer_->published().read_time + kPipelineEndGap + kHoldMargin);
}

// Unless more input arrives.
MonotonicTime LoadShedder::GetPipelineEndTime() const {
  return timer_->published().read_time + pauses_.GetRequiredPause() + kHoldMargin;
}

void LoadShedder::EndWaitForInput() {
  // That hold must not make a connection count as a multiplexer, or prolong a refusal.
  const bool was_last_reply_held = std::exchange(is_last_reply_held_, false);
  const size_t held_count = was_last_reply_held && replies_.IsOnlyLastReplyHeld() ? 1 : 0;
  has_unanswered_requests_ = replies_.reply_count() > held_count;
  wait_end_time_ = port_.context.runtime.Now();
  if (refused_slots_.empty() && !was_last_reply_held) [[likely]]
    return;
  sent_reply_count_at_wait_end_ = replies_.CountSentReplies() + held_count;
  send_time_at_wait_end_ = replies_.last_send_time();
  if (partial_request_bytes_ == 0) replies_.ReleaseHeldReply();
}

void LoadShedder::EndReceive() {
  if (timer_ == nullptr) return;
  const InputTimes& times = timer_->published();
  received_bytes_ = unjudged_bytes_ = socket_.input().size();
  is_turn_refused_ = false;
  if (partial_request_bytes_ == 0) {
    if (!refused_slots_.empty()) [[unlikely]]
      EndRefusals(times);
    CountPauses(times);
    starts_pipeline_ = !has_unanswered_requests_;
    is_batch_refused_ = false;
  }
  // The rest of a refused pipeline has released the refusal, and may get none of its own.
  if (!refused_slots_.empty() && has_unanswered_requests_ && !pauses_.IsExhausted()) [[unlikely]]
    replies_.HoldRunningReply(GetPipelineEndTime());
  sent_reply_count_at_receive_ = replies_.CountSentReplies();
}

void LoadShedder::CountPauses(const InputTimes& times) {
  Duration pause_sum = times.pause_sum;
  if (!has_unanswered_requests_ && refused_slots_.empty()) {
    // Any later part of the input has arrived behind an unanswered one.
    pause_sum = std::min(pause_sum, times.last_arrival_time - times.first_arrival_time);
    pause_credit_ = std::min(pause_credit_ + times.pause_sum - pause_sum, kPipelineEndGap);
    if (!IsRefusedMultiplexer(times.first_arrival_time)) pauses_ = {};
  }
  if (times.is_throttled) return;
  pause_credit_ -= std::min(pause_credit_, pause_sum / kPauseCreditDivisor);
  pauses_.AddPauses(std::min(pause_sum, times.sender_pause_sum));
}

void LoadShedder::EndRefusals(const InputTimes& times) {
  if (times.silence < pauses_.GetRequiredPause()) return;
  const bool is_new_input = times.first_arrival_time >= send_time_at_wait_end_;
  const uint64_t sent_count =
      is_new_input ? sent_reply_count_at_wait_end_ : sent_reply_count_at_receive_;
  refused_slots_.RemoveSentRefusals(sent_count);
  if (refused_slots_.empty()) has_forbidden_retry_ = false;
}

bool LoadShedder::DetectAbandonedInput(bool is_paused) {
  if (timer_ == nullptr) return false;
  const MonotonicTime now = port_.context.runtime.Now();
  const bool starts_pipeline = is_paused ? partial_request_bytes_ == 0 && !has_unanswered_requests_
                                         : starts_pipeline_ && received_bytes_ > 0;
  const MonotonicTime arrival_time =
      is_paused ? wait_end_time_ : timer_->published().first_arrival_time;
  const Duration timeout =
      GetDetector().IsOverloaded(now) ? kMaxInputDelay : kAbandonedRequestTimeout;
  if (!(starts_pipeline || (is_paused && IsMultiplexer())) || now - arrival_time < timeout)
    return false;
  port_.last_abandonment_time = now;
  return true;
}

bool LoadShedder::JudgeBatch(size_t request_count) {
  if (timer_ == nullptr) return false;
  are_reads_refused_ = false;
  const bool was_admitted = std::exchange(is_batch_admitted_, false);
  const bool starts_pipeline = std::exchange(starts_pipeline_, false);
  const bool was_paused = std::exchange(was_paused_, false);
  is_batch_refusable_ = starts_pipeline || IsMultiplexer();
  // If the younger part of a late turn executed, every turn would, and the wait would go on rising.
  if (!is_batch_refusable_ || is_turn_refused_) {
    unjudged_bytes_ = socket_.input().size();
    return is_batch_refused_;
  }
  const MonotonicTime now = port_.context.runtime.Now();
  const MonotonicTime arrival_time = EstimateArrivalTime();
  unjudged_bytes_ = socket_.input().size();
  OverloadDetector& detector = GetDetector();
  Duration delay = now - arrival_time;
  if (was_paused) {
    detector.AddSample(now, OverloadDetector::kPausedInput, delay);
  } else if (starts_pipeline) {
    detector.AddSample(now, OverloadDetector::kInput, delay);
  }
  Duration own_disk_delay{};
  if (IsMultiplexer()) {
    // Without its reads, the connection soon catches up, unless the loop is overloaded too.
    if (DetectRecentDiskWait(now, was_admitted) && !was_paused) std::swap(delay, own_disk_delay);
    const Duration commit_delay = EstimateCommitDelay(now);
    delay = std::max(delay, commit_delay);
    // The rest of a burst gets older too, but its client has stopped sending.
    const Duration backlog = std::max(timer_->last_read_time() - arrival_time, commit_delay);
    if (backlog_monitor_.AddSample(now, backlog)) detector.RecordBacklog(now, client_id_);
  }
  const Duration disk_delay = EstimateDiskDelay(now);
  detector.AddSample(now, OverloadDetector::kDiskReads, disk_delay);
  const Duration limit = IsMultiplexer()
                             ? detector.GetBacklogLimit(now, port_.scheduler.CountPausedPipelines())
                             : kMaxInputDelay;
  is_input_late_ = detector.ExceedsDelayLimit(now, delay, limit);
  is_turn_refused_ = was_paused && is_input_late_;
  const Duration disk_limit =
      port_.scheduler.WasRecentlyCongested() ? kMaxCongestedDiskDelay : kMaxQueueingDelay;
  const bool is_disk_late =
      !is_input_late_ && (detector.ExceedsDelayLimit(now, disk_delay, disk_limit) ||
                          detector.ExceedsDelayLimit(now, own_disk_delay, limit));
  // A part of a pipeline is of little use to its client.
  are_reads_refused_ =
      is_disk_late && (IsMultiplexer() || (request_count == 1 && unjudged_bytes_ == 0));
  is_batch_refused_ = is_input_late_ || (is_disk_late && !are_reads_refused_);
  is_batch_admitted_ = !is_input_late_ && !is_disk_late;
  return !is_batch_admitted_;
}

bool LoadShedder::DetectRecentDiskWait(MonotonicTime now, bool was_admitted) {
  const uint64_t counter = port_.load_counts.started_count +
                           port_.context.copy->store.context().value_reads.requested_bytes();
  const bool has_port_read_disk = std::exchange(disk_read_counter_, counter) != counter;
  if (was_admitted && has_port_read_disk) disk_wait_end_time_ = now;
  return now < disk_wait_end_time_ + kMaxQueueingDelay;
}

bool LoadShedder::MayReadDisk(const Request& request) const {
  const Command& command = *request.command;
  if (command.handler == nullptr) return true;
  const Store& store = port_.context.copy->store;
  return std::ranges::any_of(request.keys, [&](const Key& key) {
    return (command.reads_values && store.IsColdValue(request.slot, key.digest)) ||
           store.IsColdCollection(request.slot, key.digest);
  });
}

// Of the batch's first request. The bytes of one receive are assumed to have arrived evenly.
MonotonicTime LoadShedder::EstimateArrivalTime() const {
  const InputTimes& times = timer_->published();
  const Duration span = times.last_arrival_time - times.first_arrival_time;
  if (span == 0s || received_bytes_ == 0) return times.first_arrival_time;
  const double later_fraction =
      static_cast<double>(unjudged_bytes_) / static_cast<double>(received_bytes_);
  return times.last_arrival_time - std::chrono::duration_cast<Duration>(span * later_fraction);
}

Duration LoadShedder::EstimateDiskDelay(MonotonicTime now) {
  const bool is_overloaded = GetDetector().IsOverloaded(now);
  const uint64_t min_count = is_overloaded ? kMinOverloadedReadCount : kMinQueuedReadCount;
  Duration delay{};
  const LoadCounts& loads = port_.load_counts;
  if (loads.started_count - loads.finished_count >= min_count) {
    delay = port_.load_drain_time.EstimateDrainTime(now, loads.started_count, loads.finished_count,
                                                    is_overloaded);
  }
  // These are the reads of values that are too large to be loaded ahead.
  const ReadMemoryLimiter& reads = port_.context.copy->store.context().value_reads;
  if (reads.permit_count() < min_count) return delay;
  return std::max(delay, port_.read_drain_time.EstimateDrainTime(
                             now, reads.requested_bytes(), reads.released_bytes(), is_overloaded));
}

Duration LoadShedder::EstimateCommitDelay(MonotonicTime now) {
  const Store& store = port_.context.copy->store;
  if (replies_.reply_count() < kMinQueuedReplyCount || !store.is_writing()) return {};
  return port_.commit_drain_time.EstimateDrainTime(now, store.GetPendingEnd().value,
                                                   store.commit_address().value,
                                                   GetDetector().IsOverloaded(now));
}

bool LoadShedder::TryRefuseBatch() { return is_batch_refused_ |= is_batch_refusable_; }

const Refusal* LoadShedder::FindOverloadRefusal(std::optional<SlotId> slot) const {
  const bool is_refused =
      slot ? is_batch_refused_ || is_request_refused_ || refused_slots_.Contains(*slot)
           : !refused_slots_.empty();
  if (!is_refused) return nullptr;
  const bool forbids_retry =
      has_forbidden_retry_ || GetDetector().IsOverloadLasting(port_.context.runtime.Now());
  return forbids_retry ? &GetLastingOverloadRefusal() : &GetOverloadRefusal();
}

void LoadShedder::RecordRefusal(std::optional<SlotId> slot, const Refusal& refusal) {
  has_forbidden_retry_ |= refusal.message == GetLastingOverloadRefusal().message;
  ++port_.context.copy->overload_refusal_count;
  // A repetition does not prolong a refusal, or a busy slot of a multiplexer would never recover.
  if (is_batch_refused_ || !slot || !refused_slots_.Contains(*slot)) {
    refused_slots_.AddRefusal(slot, replies_.CountSentReplies() + replies_.reply_count());
  }
  last_refusal_time_ = port_.context.runtime.Now();
  if (pauses_.IsExhausted()) return;
  MonotonicTime deadline = GetPipelineEndTime();
  if (is_input_late_ && !IsMultiplexer()) {
    deadline = std::max(deadline, timer_->published().first_arrival_time + kLateRefusalDelay);
  }
  replies_.HoldRunningReply(deadline);
}

}  // namespace pinkv
