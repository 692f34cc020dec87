#include "cluster/migration/tail_pacer.h"

#include <algorithm>
#include <utility>

namespace pinkv {
namespace {

// Writes are limited once the lag has not decreased for this long.
constexpr Duration kProgressTimeout = 2 * TailPacer::kSampleInterval;
// A limit rises once the tail has not lagged for this long, which suffices for a handoff unless
// long commands delay it. A needlessly low limit would prolong those.
constexpr Duration kLimitIncreaseDelay = 10s;
// A limit above this multiple of the write rate ends.
constexpr uint64_t kMaxLimitRatio = 4;

uint64_t CountBytesBetween(LogAddress begin, LogAddress end) { return end - std::min(begin, end); }

uint64_t ComputeLagBytes(const TailPacer::Sample& sample) {
  return CountBytesBetween(sample.received_address, sample.source_address);
}

// The bytes per second by which `address` has advanced.
uint64_t ComputeRate(const TailPacer::Sample& first, const TailPacer::Sample& last,
                     LogAddress TailPacer::Sample::* address) {
  return CountBytesBetween(first.*address, last.*address) * 1000 / ((last.time - first.time) / 1ms);
}

}  // namespace

void TailPacer::RecordSample(const Sample& sample) {
  if (!previous_sample_) {
    previous_sample_ = progress_sample_ = sample;
    return;
  }
  if (sample.time - previous_sample_->time < kSampleInterval) return;
  const Sample previous = std::exchange(*previous_sample_, sample);
  const bool is_lagging = sample.received_address < previous.source_address;
  if (is_lagging) last_lag_time_ = sample.time;
  if (!is_lagging) {
    if (write_rate_limit_ && sample.time - last_lag_time_ >= kLimitIncreaseDelay) {
      const uint64_t limit = *write_rate_limit_ + *write_rate_limit_ / 4;
      const uint64_t write_rate = ComputeRate(previous, sample, &Sample::source_address);
      write_rate_limit_ =
          limit <= kMaxLimitRatio * write_rate ? std::optional(limit) : std::nullopt;
    }
  } else if (ComputeLagBytes(sample) < ComputeLagBytes(progress_sample_)) {
    const uint64_t tail_rate = ComputeRate(previous, sample, &Sample::received_address);
    if (write_rate_limit_) write_rate_limit_ = std::max(*write_rate_limit_, tail_rate / 2);
  } else if (sample.time - progress_sample_.time >= kProgressTimeout) {
    const uint64_t limit = ComputeRate(progress_sample_, sample, &Sample::received_address) / 2;
    write_rate_limit_ = limit > 0 ? std::optional(limit) : std::nullopt;
  } else {
    return;
  }
  progress_sample_ = sample;
}

}  // namespace pinkv
