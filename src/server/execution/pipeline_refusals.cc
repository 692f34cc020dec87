#include "server/execution/pipeline_refusals.h"

#include <algorithm>
#include <utility>

namespace pinkv {
namespace {

// A map node and its message.
constexpr size_t kBytesPerRefusal = 160;

const Refusal& GetShardRefusal() {
  static const Refusal kRefusal =
      Refusal::ForCause("An earlier request of this pipeline was refused");
  return kRefusal;
}

}  // namespace

void PipelineRefusals::AddRefusal(std::optional<SlotId> slot, Refusal refusal,
                                  uint64_t reply_number, bool starts_draining) {
  last_reply_number_ = std::max(last_reply_number_, reply_number);
  idle_start_time_.reset();
  is_draining_ |= starts_draining || !refusal.is_redirect;
  last_expiry_idle_time_ = idle_time_ + kMaxPipelinePauseSum;
  const bool is_repetition = refusal.is_repetition;
  if (!refusals_.contains(slot) &&
      !reservation_.TryResize((refusals_.size() + 1) * kBytesPerRefusal)) {
    slot.reset();
    refusal = GetShardRefusal();
  }
  Entry& entry = refusals_[slot];
  entry.refusal = std::move(refusal);
  entry.reply_count = std::max(entry.reply_count, reply_number + 1);
  if (!starts_draining) {
    entry.original_reply_count = std::max(entry.original_reply_count, reply_number + 1);
  }
  entry.expiry_idle_time = last_expiry_idle_time_;
  if (!is_repetition) entry.replica_expiry_idle_time = last_expiry_idle_time_;
}

void PipelineRefusals::AddRefusalOfHeldReplies(SlotId slot, Refusal refusal,
                                               uint64_t finished_reply_count) {
  AddRefusal(slot, std::move(refusal), finished_reply_count - 1, /*starts_draining=*/false);
  refusals_.at(refusals_.contains(slot) ? std::optional(slot) : std::nullopt).held_reply_end =
      finished_reply_count;
}

const Refusal* PipelineRefusals::FindRefusalOfHeldReply(SlotId slot, uint64_t reply_number) const {
  for (const std::optional<SlotId> key : {std::optional(slot), std::optional<SlotId>()}) {
    const auto entry = refusals_.find(key);
    if (entry != refusals_.end() && reply_number < entry->second.held_reply_end) {
      return &entry->second.refusal;
    }
  }
  return nullptr;
}

const Refusal* PipelineRefusals::FindRefusal(std::optional<SlotId> slot, ServingRole role) const {
  for (const std::optional<SlotId> key : {slot, std::optional<SlotId>()}) {
    const auto entry = refusals_.find(key);
    if (entry != refusals_.end() && CoversRequest(entry->second, role)) {
      return &entry->second.refusal;
    }
  }
  return slot || !is_draining_ ? nullptr : &GetShardRefusal();
}

bool PipelineRefusals::CoversRequest(const Entry& entry, ServingRole role) const {
  const bool may_drain = is_draining_ || role == ServingRole::kPrimary;
  return entry.reply_count > sent_reply_count_at_input_ ||
         idle_time_ < (may_drain ? entry.expiry_idle_time : entry.replica_expiry_idle_time);
}

void PipelineRefusals::RenewRedirects(const Endpoint& own_endpoint) {
  if (!empty()) UpdateIdleState();
  if (!idle_start_time_) return;
  if (executor_.Now() - GetSilenceStartTime(*idle_start_time_) >= kPipelineEndGap) {
    idle_time_ += kMaxPipelinePauseSum;
  }
  idle_start_time_.reset();
  is_renewed_ = true;
  last_expiry_idle_time_ = idle_time_ + kMaxPipelinePauseSum;
  for (auto& [slot, entry] : refusals_) {
    if (!entry.refusal.is_redirect) continue;
    entry.expiry_idle_time = last_expiry_idle_time_;
    if (slot) entry.refusal = Refusal::ForRedirect(*slot, own_endpoint.host, own_endpoint.port);
  }
}

void PipelineRefusals::AllowReplicaReads() {
  for (auto& [slot, entry] : refusals_) entry.replica_expiry_idle_time = {};
}

void PipelineRefusals::BeginReceive(bool has_partial_request) {
  receive_start_time_ = executor_.Now();
  has_partial_request_ = has_partial_request;
  if (empty()) [[likely]]
    return;
  // The next input may be there already, and would then withdraw the deadline.
  if (is_draining_ && drain_pauses_.IsExhausted()) FinishDraining();
  UpdateIdleState();
  RemoveRefusalsIfExpired();
}

void PipelineRefusals::EndReceive() {
  if (!has_partial_request_) sent_reply_count_at_input_ = sent_reply_count_;
  if (is_draining_) CountInputPauses(EstimatePause(*receive_start_time_));
  if (!empty() && !is_draining_ && !is_renewed_ && !has_partial_request_) {
    Duration pause = idle_start_time_ ? EstimatePause(*idle_start_time_) : 0s;
    // The sender also pauses while its requests execute. A busy connection hardly ever waits.
    if (timer_ != nullptr && !timer_->published().is_throttled) {
      pause = std::clamp(timer_->published().sender_pause_sum, pause, pause + kMaxPollInterval);
    }
    const bool has_ended = idle_start_time_ && MeasureSilence(*idle_start_time_) >= kPipelineEndGap;
    idle_time_ += has_ended ? kMaxPipelinePauseSum : pause;
    RemoveRefusalsIfExpired();
  }
  is_renewed_ = false;
  receive_start_time_.reset();
  idle_start_time_.reset();
}

void PipelineRefusals::CountInputPauses(Duration pause_sum) {
  if (is_draining_ && !has_partial_request_) drain_pauses_.AddPauses(pause_sum);
}

MonotonicTime PipelineRefusals::GetDrainDeadline() const {
  if (!receive_start_time_) return kNoDeadline;
  return GetSilenceStartTime(*receive_start_time_) + drain_pauses_.GetRequiredPause();
}

void PipelineRefusals::FinishDraining() {
  if (has_partial_request_) return;
  is_draining_ = false;
  idle_time_ = std::max(idle_time_, last_expiry_idle_time_);
  if (!std::exchange(has_drained_, true)) return;
  for (auto& [slot, entry] : refusals_) entry.reply_count = entry.original_reply_count;
}

bool PipelineRefusals::IsIdle() const {
  return receive_start_time_ && !has_partial_request_ && !is_draining_ && !is_renewed_ &&
         sent_reply_count_ > last_reply_number_;
}

void PipelineRefusals::UpdateIdleState() {
  if (!IsIdle()) return idle_start_time_.reset();
  const MonotonicTime now = executor_.Now();
  if (!idle_start_time_) idle_start_time_ = now;
  if (now - GetSilenceStartTime(*idle_start_time_) >= kPipelineEndGap + kExpiredRefusalRetention) {
    RemoveRefusals();
  }
}

Duration PipelineRefusals::MeasureSilence(MonotonicTime start_time) const {
  const Duration wait_time = executor_.Now() - start_time;
  return timer_ != nullptr ? std::min(wait_time, timer_->GetSilence()) : wait_time;
}

Duration PipelineRefusals::EstimatePause(MonotonicTime start_time) const {
  return std::min(executor_.Now() - start_time, MeasureSilence(start_time) + kMaxPollInterval);
}

// The socket may have input that it does not return yet, such as a part of a TLS record.
MonotonicTime PipelineRefusals::GetSilenceStartTime(MonotonicTime wait_start_time) const {
  return timer_ != nullptr ? std::max(wait_start_time, timer_->GetLastInputTime())
                           : wait_start_time;
}

void PipelineRefusals::RemoveRefusalsIfExpired() {
  if (idle_start_time_ && idle_time_ >= last_expiry_idle_time_) RemoveRefusals();
}

void PipelineRefusals::RemoveRefusals() {
  refusals_.clear();
  reservation_.Resize(0);
  idle_start_time_.reset();
  drain_pauses_ = {};
  has_drained_ = false;
}

}  // namespace pinkv
