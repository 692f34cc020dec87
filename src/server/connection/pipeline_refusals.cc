#include "server/connection/pipeline_refusals.h"

#include <algorithm>
#include <utility>

namespace pinkv {
namespace {

constexpr std::string_view kShardRefusal =
    "TRYAGAIN An earlier request of this pipeline was refused";
// A map node and its message.
constexpr size_t kBytesPerRefusal = 160;
// A multiplexing client may never pause for kPipelineEndGap. Each pause shortens the required one
// by this fraction of its length, so draining ends after about a second of pauses.
constexpr int kDrainGapDivisor = 4;

}  // namespace

void PipelineRefusals::AddRefusal(std::optional<SlotId> slot, std::string message,
                                  uint64_t reply_number, bool starts_draining) {
  last_reply_number_ = std::max(last_reply_number_, reply_number);
  UpdateIdleTime();
  is_draining_ |= starts_draining || !message.starts_with("MOVED ");
  last_expiry_idle_time_ = idle_time_ + kPipelineEndGap;
  if (!refusals_.contains(slot) &&
      !reservation_.TryResize((refusals_.size() + 1) * kBytesPerRefusal)) {
    slot.reset();
    message = kShardRefusal;
  }
  Refusal& refusal = refusals_[slot];
  refusal.message = std::move(message);
  refusal.reply_count = std::max(refusal.reply_count, reply_number + 1);
  if (!starts_draining) {
    refusal.original_reply_count = std::max(refusal.original_reply_count, reply_number + 1);
  }
  refusal.expiry_idle_time = last_expiry_idle_time_;
}

void PipelineRefusals::AddRefusalOfHeldReplies(SlotId slot, std::string message,
                                               uint64_t finished_reply_count) {
  AddRefusal(slot, std::move(message), finished_reply_count - 1, /*starts_draining=*/false);
  refusals_.at(refusals_.contains(slot) ? std::optional(slot) : std::nullopt).held_reply_end =
      finished_reply_count;
}

const std::string* PipelineRefusals::FindRefusalOfHeldReply(SlotId slot,
                                                            uint64_t reply_number) const {
  for (const std::optional<SlotId> key : {std::optional(slot), std::optional<SlotId>()}) {
    const auto entry = refusals_.find(key);
    if (entry != refusals_.end() && reply_number < entry->second.held_reply_end) {
      return &entry->second.message;
    }
  }
  return nullptr;
}

const std::string* PipelineRefusals::FindRefusal(std::optional<SlotId> slot,
                                                 ServingRole role) const {
  for (const std::optional<SlotId> key : {slot, std::optional<SlotId>()}) {
    const auto entry = refusals_.find(key);
    if (entry != refusals_.end() && CoversRequest(entry->second, role)) {
      return &entry->second.message;
    }
  }
  if (slot || !is_draining_) return nullptr;
  static const std::string kMessage(kShardRefusal);
  return &kMessage;
}

// A former primary redirects writes and serves reads of one slot for as long as both arrive.
bool PipelineRefusals::CoversRequest(const Refusal& refusal, ServingRole role) const {
  return refusal.reply_count > sent_reply_count_at_input_ ||
         (idle_time_ < refusal.expiry_idle_time && (is_draining_ || role == ServingRole::kPrimary));
}

void PipelineRefusals::BeginReceive(bool has_partial_request) {
  receive_start_time_ = executor_.Now();
  has_partial_request_ = has_partial_request;
  if (!empty()) UpdateIdleTime();
}

void PipelineRefusals::EndReceive() {
  if (!has_partial_request_) {
    sent_reply_count_at_input_ = sent_reply_count_;
    if (is_draining_) {
      const Duration gap = executor_.Now() - *receive_start_time_;
      drain_gap_ -= std::min(drain_gap_, gap / kDrainGapDivisor);
    }
  }
  if (!empty()) UpdateIdleTime();
  receive_start_time_.reset();
  idle_start_time_.reset();
}

MonotonicTime PipelineRefusals::GetDrainDeadline() const {
  return receive_start_time_ ? *receive_start_time_ + drain_gap_ : kNoDeadline;
}

void PipelineRefusals::FinishDraining() {
  if (has_partial_request_) return;
  is_draining_ = false;
  idle_time_ = std::max(idle_time_, last_expiry_idle_time_);
  if (!std::exchange(has_drained_, true)) return;
  for (auto& [slot, refusal] : refusals_) refusal.reply_count = refusal.original_reply_count;
}

void PipelineRefusals::UpdateIdleTime() {
  const MonotonicTime now = executor_.Now();
  if (idle_start_time_) idle_time_ += now - *idle_start_time_;
  idle_start_time_.reset();
  if (!receive_start_time_ || has_partial_request_ || is_draining_ ||
      sent_reply_count_ <= last_reply_number_) {
    return;
  }
  if (idle_time_ < last_expiry_idle_time_) {
    idle_start_time_ = now;
    return;
  }
  refusals_.clear();
  reservation_.Resize(0);
  drain_gap_ = kPipelineEndGap;
  has_drained_ = false;
}

}  // namespace pinkv
