#include "server/execution/pipeline_refusals.h"

#include <algorithm>
#include <utility>

namespace pinkv {
namespace {

// A map node and its message.
constexpr size_t kBytesPerRefusal = 160;
// A multiplexing client may never pause for kPipelineEndGap. Each pause shortens the required one
// by this fraction of its length, so draining ends after about a second of pauses.
constexpr int kDrainGapDivisor = 4;

const Refusal& GetShardRefusal() {
  static const Refusal kRefusal =
      Refusal::ForCause("An earlier request of this pipeline was refused");
  return kRefusal;
}

}  // namespace

void PipelineRefusals::AddRefusal(std::optional<SlotId> slot, Refusal refusal,
                                  uint64_t reply_number, bool starts_draining) {
  last_reply_number_ = std::max(last_reply_number_, reply_number);
  UpdateIdleTime();
  is_draining_ |= starts_draining || !refusal.is_redirect;
  last_expiry_idle_time_ = idle_time_ + kPipelineEndGap;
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

// A former primary redirects writes and serves reads of one slot for as long as both arrive.
bool PipelineRefusals::CoversRequest(const Entry& entry, ServingRole role) const {
  return entry.reply_count > sent_reply_count_at_input_ ||
         (idle_time_ < entry.expiry_idle_time && (is_draining_ || role == ServingRole::kPrimary));
}

void PipelineRefusals::RenewRedirects(const Endpoint& own_endpoint) {
  UpdateIdleTime(kExpiredRefusalRetention);
  if (!idle_start_time_) return;
  idle_start_time_.reset();
  is_renewed_ = true;
  last_expiry_idle_time_ = idle_time_ + kPipelineEndGap;
  for (auto& [slot, entry] : refusals_) {
    if (!entry.refusal.is_redirect) continue;
    entry.expiry_idle_time = last_expiry_idle_time_;
    if (slot) entry.refusal = Refusal::ForRedirect(*slot, own_endpoint.host, own_endpoint.port);
  }
}

void PipelineRefusals::BeginReceive(bool has_partial_request) {
  receive_start_time_ = executor_.Now();
  has_partial_request_ = has_partial_request;
  // The next input may be there already, and would then withdraw the deadline.
  if (is_draining_ && drain_gap_ == 0s) FinishDraining();
  if (!empty()) UpdateIdleTime();
}

void PipelineRefusals::EndReceive() {
  if (!has_partial_request_) {
    sent_reply_count_at_input_ = sent_reply_count_;
    CountInputPauses(executor_.Now() - *receive_start_time_);
  }
  if (!empty()) UpdateIdleTime();
  is_renewed_ = false;
  receive_start_time_.reset();
  idle_start_time_.reset();
}

void PipelineRefusals::CountInputPauses(Duration pause_sum) {
  if (!is_draining_ || has_partial_request_) return;
  drain_gap_ -= std::min(drain_gap_, pause_sum / kDrainGapDivisor);
}

MonotonicTime PipelineRefusals::GetDrainDeadline() const {
  return receive_start_time_ ? *receive_start_time_ + drain_gap_ : kNoDeadline;
}

void PipelineRefusals::FinishDraining() {
  if (has_partial_request_) return;
  is_draining_ = false;
  idle_time_ = std::max(idle_time_, last_expiry_idle_time_);
  if (!std::exchange(has_drained_, true)) return;
  for (auto& [slot, entry] : refusals_) entry.reply_count = entry.original_reply_count;
}

void PipelineRefusals::UpdateIdleTime(Duration retention) {
  const MonotonicTime now = executor_.Now();
  if (idle_start_time_) idle_time_ += now - *idle_start_time_;
  idle_start_time_.reset();
  if (!receive_start_time_ || has_partial_request_ || is_draining_ || is_renewed_ ||
      sent_reply_count_ <= last_reply_number_) {
    return;
  }
  if (idle_time_ < last_expiry_idle_time_ + retention) {
    idle_start_time_ = now;
    return;
  }
  refusals_.clear();
  reservation_.Resize(0);
  drain_gap_ = kPipelineEndGap;
  has_drained_ = false;
}

}  // namespace pinkv
