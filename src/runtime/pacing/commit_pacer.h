// Keeps the log writes of one node below its disk's IOPS cap.
//
// A throttle that grants a quota per period serves writes at full speed until the quota is used,
// and then stalls all of them until the next period. So a long series of stalls shows a cap, and
// the write rate during the series measures it. Writes that are spaced at a lower rate carry more
// batches each and never stall. The pacer only delays writes: no safety property depends on it.
//
// A node with several busy logs would be near a common cap without any stall. It makes its
// primaries commit less often instead. See journal/commit-pacing.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/units.h"

namespace pinkv {

// A pure state machine. Rates are in log writes per second. `now` never decreases.
class CommitPacer {
 public:
  // Reserves the start time of one write, in call order, and returns the delay until then.
  Duration ReserveWrite(MonotonicTime now);
  // Called when a write completes.
  void RecordLatency(MonotonicTime now, Duration latency);
  // nullopt while writes are not delayed.
  std::optional<double> GetRateLimit() const;

  // Counts one write of the log `log_id`, delayed or not.
  void CountWrite(MonotonicTime now, uint64_t log_id);
  // The time between two commits of a shard at which the busy logs together write few enough times.
  Duration GetMinCommitInterval() const;

 private:
  // The value of `write_count_` at `time`.
  struct Sample {
    MonotonicTime time;
    uint64_t write_count = 0;
  };

  double ComputeSafeRate(const Sample& start, MonotonicTime now) const;
  void RecordStall(MonotonicTime now);
  void ScheduleProbe(MonotonicTime now, Duration delay);
  void DecreaseRate(MonotonicTime now);

  std::optional<double> rate_;
  std::optional<double> rate_before_decrease_;
  uint64_t write_count_ = 0;
  MonotonicTime next_write_time_;

  // By log id, in the window that ends at `count_window_end_`.
  std::map<uint64_t, int> log_write_counts_;
  MonotonicTime count_window_end_;
  int64_t busy_log_count_ = 0;  // Of the previous window.

  // The current series of stalls. It starts at the end of its first one.
  Sample series_start_;
  int stall_count_ = 0;
  MonotonicTime last_stall_end_;
  uint64_t fast_write_count_ = 0;  // Since the last slow write.

  // A probe exceeds the measured cap, to test whether it still exists.
  std::optional<Sample> probe_start_;
  Duration probe_delay_{};
  // The end of the running probe, or else the start of the next one.
  MonotonicTime probe_deadline_;
};

}  // namespace pinkv
