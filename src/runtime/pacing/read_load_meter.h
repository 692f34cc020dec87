// Measures the cold value reads of one node, and learns its disk's IOPS cap from their latency.
//
// A throttled disk serves reads at full speed up to its cap and delays those beyond it, so the rate
// during a series of slow reads is the cap. No safety property depends on the estimate. See
// journal/peer-reads.md.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "base/units.h"

namespace pinkv {

struct ReadLoad {
  double reads_per_second = 0;  // Averaged over about a second.
  // The recent rate as a fraction of the cap. 0 unless reads have met a cap in the last minutes.
  double utilization = 0;
  double cap = 0;           // In reads per second, or 0 likewise.
  bool is_stalled = false;  // Reads are pending, and none has completed for some milliseconds.
};

// Thread-safe. The times of different threads may be slightly out of order.
class ReadLoadMeter {
 public:
  // Each BeginRead is followed by one EndRead, also if the read fails or is cancelled.
  void BeginRead(MonotonicTime now);
  void EndRead(MonotonicTime start_time, MonotonicTime now);
  ReadLoad GetLoad(MonotonicTime now) const;
  // The time that the pending reads take at `cap` reads per second. 0 if `cap` is 0.
  Duration EstimateQueueDelay(double cap) const;

 private:
  // The value of `completed_count_` at `time`.
  struct Sample {
    MonotonicTime time;
    uint64_t read_count = 0;
  };

  struct Measurement {
    MonotonicTime time;
    double rate = 0;
  };

  // An event rate with exponential decay.
  struct DecayingRate {
    Duration time_constant;
    double rate = 0;
    MonotonicTime update_time;

    double GetRate(MonotonicTime now) const;
    void AddEvent(MonotonicTime now);
  };

  void RecordSlowRead(MonotonicTime now);

  mutable std::mutex mutex_;
  DecayingRate recent_rate_{.time_constant = 50ms};
  DecayingRate average_rate_{.time_constant = 1s};
  uint64_t pending_count_ = 0;
  uint64_t completed_count_ = 0;
  MonotonicTime progress_time_;  // Of the last completion, or of the first pending read if later.

  Sample series_start_;
  MonotonicTime last_stall_time_;
  int stall_count_ = 0;  // In the current series.
  // The last series' rate. It is below the cap if background reads took part of the quota.
  std::optional<Measurement> latest_;
  Measurement highest_;  // Of the recent ones.
};

}  // namespace pinkv
