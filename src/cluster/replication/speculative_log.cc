#include "cluster/replication/speculative_log.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/check.h"
#include "cluster/replication/speculation_throttle.h"

namespace pinkv {
namespace {

// It includes the message's delay, and is half of the lead at which an acknowledgement contradicts
// the primary's clock.
constexpr int64_t kMaxTimeDifferenceMillis = 200;
// A failure leaves the outcome of a speculative batch unknown, whereas a batch that was only held
// is refused. So only a series of rounds speculates, in which some batch is always in flight
// anyway. A refusal ends the series.
constexpr uint64_t kMinSeriesRoundCount = 8;
constexpr Duration kMaxSeriesGap = 100ms;
// No further batch is sent behind a check that is older than this.
constexpr Duration kMaxCheckAge = 100ms;

}  // namespace

bool AgreesWithPrimaryTime(ShardClock& clock, UnixMillis primary_time) {
  if (!clock.ReadAgreedTime() ||
      std::abs(clock.last_correction_ms().value_or(0)) > ShardClock::kMaxAdjustmentMillis) {
    return false;
  }
  const UnixMillis time = clock.ReadStreamTime();
  return primary_time >= time - kMaxTimeDifferenceMillis &&
         primary_time <= time + kMaxTimeDifferenceMillis;
}

void SpeculativeLog::RecordClockRound(uint64_t round) {
  if (std::exchange(last_round_, round) == round) return;
  const MonotonicTime now = runtime_.Now();
  if (now - std::exchange(last_round_time_, now) > kMaxSeriesGap) round_count_ = 0;
  ++round_count_;
}

LogAddress SpeculativeLog::PrepareBatches(uint64_t round) {
  RemoveLoggedBatches();
  const LogPosition& log_end = store_.log().end();
  if (round_count_ < kMinSeriesRoundCount || store_.GetPendingEnd() == log_end.address ||
      !store_.clock().ReadAgreedTime() || store_.clock().is_provisional()) {
    return log_end.address;
  }
  const MonotonicTime min_start_time = runtime_.Now() - kMaxCheckAge;
  if (!store_.FindSpeculativeBatch(log_end.address, min_start_time)) return log_end.address;
  while (true) {
    const LogPosition previous = batches_.empty() ? log_end : batches_.back().end;
    const auto batch = store_.FindSpeculativeBatch(previous.address, min_start_time);
    if (!batch || batch->clock_round > round || batch->records.size() > kMaxSpeculativeBytes) {
      return previous.address;
    }
    Buffer bytes = Buffer::Allocate(kBatchHeaderBytes + batch->records.size());
    const LogPosition end = EncodeBatch(bytes.data(), previous, previous.epoch, batch->logged_time,
                                        /*has_control_record=*/false, batch->records);
    batches_.push_back({previous.address, end, batch->clock_round, std::move(bytes)});
  }
}

const SpeculativeLog::EncodedBatch& SpeculativeLog::TakeBatch(CopyId recipient,
                                                              LogAddress address) {
  const auto batch = std::ranges::lower_bound(batches_, address, {}, &EncodedBatch::begin);
  PINKV_CHECK(batch != batches_.end() && batch->begin == address, "no batch at {}", address);
  sent_ends_[recipient] = batch->end.address;
  runtime_.ReachProbe("replication.speculative_batch_sent");
  return *batch;
}

void SpeculativeLog::RecordAcceptance(LogAddress address) {
  if (address <= store_.log().end().address || address > GetUnresolvedEnd() ||
      !store_.is_writing()) {
    return;
  }
  const auto batch = std::ranges::find(
      batches_, address, [](const EncodedBatch& encoded) { return encoded.end.address; });
  if (batch == batches_.end()) return;
  runtime_.ReachProbe("replication.speculative_batch_adopted");
  store_.AcceptClockChecks(batch->clock_round);
}

void SpeculativeLog::RecordRefusal(CopyId recipient, LogAddress address) {
  RecordAcceptance(address);
  sent_ends_[recipient] = std::min(sent_ends_[recipient], address);
  round_count_ = 0;
}

void SpeculativeLog::RecordDisconnection(CopyId recipient) {
  if (const auto entry = sent_ends_.extract(recipient)) {
    unanswered_end_ = std::max(unanswered_end_, entry.mapped());
  }
}

LogAddress SpeculativeLog::GetUnresolvedEnd() const {
  LogAddress end = std::max(store_.log().end().address, unanswered_end_);
  for (const auto& [recipient, sent_end] : sent_ends_) end = std::max(end, sent_end);
  return end;
}

void SpeculativeLog::Clear() {
  batches_.clear();
  round_count_ = 0;
}

void SpeculativeLog::RemoveLoggedBatches() {
  const LogPosition& log_end = store_.log().end();
  for (; !batches_.empty() && batches_.front().end.address <= log_end.address;
       batches_.pop_front()) {
    const LogPosition& end = batches_.front().end;
    PINKV_CHECK(end.address < log_end.address || end == log_end,
                "the log differs from the speculative batch that ends at {}", end.address);
  }
}

}  // namespace pinkv
