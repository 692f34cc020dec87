// Chooses a limit for the source's write rate, under which a migration's tail catches up. Pure.
#pragma once

#include <optional>

#include "base/identifiers.h"
#include "base/units.h"

namespace pinkv {

// The encoded payload of a PlanExportRequest that the target repeats during the tail, to read the
// source's applied address.
struct PacingOptions {
  std::optional<uint64_t> write_rate_limit;  // See WriteThrottle::LimitWriteRate.
};

class TailPacer {
 public:
  // The tail lags if it lacks records that the source had applied at the previous sample.
  static constexpr Duration kSampleInterval = 2s;

  struct Sample {
    MonotonicTime time;
    LogAddress received_address;  // In the source's log.
    LogAddress source_address;    // The applied address of the source's primary.
  };

  // Ignores a sample that is less than kSampleInterval after the previous one.
  void RecordSample(const Sample& sample);
  // In log bytes per second. Nullopt while the tail catches up without a limit, or receives
  // nothing.
  std::optional<uint64_t> write_rate_limit() const { return write_rate_limit_; }

 private:
  std::optional<Sample> previous_sample_;
  Sample progress_sample_;  // The last one that changed the limit or showed progress.
  MonotonicTime last_lag_time_;
  std::optional<uint64_t> write_rate_limit_;
};

}  // namespace pinkv
