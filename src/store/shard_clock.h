// The time that a copy's machine and its peers agree on. See journal/clock-jumps.md.
//
// It is the wall clock plus a correction, which replication/clock_monitor.h measures. A step of the
// wall clock against the monotonic one, or a long pause, is a discontinuity: the correction is then
// only an extrapolation, and there is no agreed time until it is confirmed again.
#pragma once

#include <optional>

#include "io/runtime.h"
#include "io/synchronization.h"

namespace pinkv {

class ShardClock {
 public:
  // After RequireAgreement, CheckContinuity is called at least this often.
  static constexpr Duration kCheckInterval = 200ms;

  explicit ShardClock(Runtime& runtime) : runtime_(runtime), changed_(runtime) {}

  // Until this call the wall clock is the agreed time.
  void RequireAgreement();

  std::optional<UnixMillis> ReadAgreedTime() {
    const UnixMillis wall_time = runtime_.GetUnixTime();
    if (wall_time != checked_wall_time_) CheckContinuity();
    if (!is_confirmed_) [[unlikely]] {
      return std::nullopt;
    }
    return wall_time + *correction_ms_;
  }
  // The agreed time, or else the best guess.
  UnixMillis EstimateTime();

  void CheckContinuity();
  // `correction_ms` was measured since the last discontinuity.
  void Confirm(int64_t correction_ms);
  bool is_confirmed() const { return is_confirmed_; }
  // Nullopt if there is nothing to extrapolate from.
  std::optional<int64_t> correction_ms() const { return correction_ms_; }
  uint64_t discontinuity_count() const { return discontinuity_count_; }
  // Notified when is_confirmed() or discontinuity_count() changes.
  Notifier& changed() { return changed_; }

 private:
  Runtime& runtime_;
  UnixMillis checked_wall_time_ = 0;
  bool requires_agreement_ = false;
  bool is_confirmed_ = true;
  std::optional<int64_t> correction_ms_ = 0;
  MonotonicTime check_time_;
  int64_t wall_offset_ms_ = 0;  // Wall minus monotonic time, at the last discontinuity.
  uint64_t discontinuity_count_ = 0;
  Notifier changed_;
};

}  // namespace pinkv
