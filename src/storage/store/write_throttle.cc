#include "storage/store/write_throttle.h"

#include <algorithm>
#include <cmath>

#include "storage/log/write_pressure.h"
#include "storage/store/disk_monitor.h"
#include "storage/store/log_writer.h"

namespace pinkv {
namespace {

// The permitted rate is a multiple of the recent peak: 1 at a pressure of one half, and this at
// full pressure. So waits grow gradually, whatever the speed of the disk and the size of the
// budgets.
constexpr double kMinRateRatio = 0.2;
constexpr double kRecentRateWindowSeconds = 1;
constexpr double kPeakRateWindowSeconds = 5;
constexpr double kMinPeakRate = kMiB;  // Log bytes per second.
// A large value delays the next writer by at most this long.
constexpr double kMaxDebtSeconds = 0.05;
constexpr double kMaxCreditSeconds = 0.03;
// Paced writers are admitted in bursts this far apart. A commit takes the disk about as long
// whatever its size, so only fewer commits leave more of it to the background work.
constexpr Duration kBurstInterval = 20ms;
// Flushes and merges advance without a notification.
constexpr Duration kPressurePollInterval = 1ms;
// The background work gets its highest weight before writers are slowed much.
constexpr double kMinBackgroundWeight = SchedulingGroup::kDefaultWeight / 6.0;
constexpr double kMaxBackgroundWeight = 4 * SchedulingGroup::kDefaultWeight;
constexpr double kMaxWeightPressure = 0.25;
// Pacing is reported once it has lasted this long, and ends with a gap of this length.
constexpr Duration kConditionDelay = 5s;
constexpr Duration kRateLimitLifetime = 500ms;
// The unlimited write rate is measured anew once no limit has been requested for this long.
constexpr Duration kUnlimitedPeakRateLifetime = 1min;
// A transfer that needs a limit below this fraction of the write rate would almost stop the shard.
constexpr double kMinRateLimitRatio = 1.0 / 32;
constexpr double kMaxRateLimitDebtSeconds = 0.5;
constexpr double kSpillRateRatio = 0.5;

}  // namespace

WriteThrottle::WriteThrottle(StoreCore& core, Checkpointer& checkpointer, LogWriter& writer,
                             DiskMonitor& disk)
    : core_(core),
      checkpointer_(checkpointer),
      writer_(writer),
      disk_(disk),
      condition_(core.options.conditions, "writes_paced", Severity::kWarning),
      scope_(core.runtime) {}

bool WriteThrottle::IsOverloaded() const {
  return (core_.is_writing && IsRateLimitExceeded()) || IsBacklogFull();
}

bool WriteThrottle::IsSpillDelayed() const {
  return (IsRateLimitExceeded() && core_.runtime.Now() < next_spill_time_) || IsBacklogFull();
}

void WriteThrottle::RecordSpill(uint64_t byte_count) {
  if (rate_limit_ == 0) return;
  const std::chrono::duration<double> interval(static_cast<double>(byte_count) /
                                               (rate_limit_ * kSpillRateRatio));
  next_spill_time_ = core_.runtime.Now() + std::chrono::duration_cast<Duration>(interval);
}

bool WriteThrottle::IsBacklogFull() const {
  const auto lacks_checkpoint_space = [&] {
    return checkpointer_.CountUnfrozenBytes() > disk_.GetUnflushedLimit();
  };
  if (!core_.is_writing) {
    return core_.log->end().address - core_.log->durable_address() >= max_pending_bytes_ ||
           (lacks_checkpoint_space() && !checkpointer_.is_out_of_space());
  }
  if (disk_.IsHoldingWrites()) return true;
  // A write that would wait for disk space fails in CheckWrite instead.
  if (core_.log->is_out_of_space()) return false;
  if (writer_.GetPendingEnd() - core_.applied.address >= max_pending_bytes_) return true;
  // Deletions on a full disk wait for a checkpoint that advances, so that the next one fits too.
  if (disk_.IsFull()) {
    return (lacks_checkpoint_space() || disk_.IsReserveRateExceeded()) &&
           !checkpointer_.is_out_of_space();
  }
  return core_.ranges->IsOverloaded() || checkpointer_.IsFarBehind() || lacks_checkpoint_space();
}

void WriteThrottle::LimitWriteRate(uint64_t bytes_per_second) {
  const MonotonicTime now = core_.runtime.Now();
  // peak_rate_ decays while the writers are idle or paced, which must not lower the minimum.
  if (now - rate_limit_expiry_time_ >= kUnlimitedPeakRateLifetime) unlimited_peak_rate_ = 0;
  unlimited_peak_rate_ = std::max({unlimited_peak_rate_, peak_rate_, kMinPeakRate});
  rate_limit_expiry_time_ = std::max(rate_limit_expiry_time_, now);
  const double min_limit = unlimited_peak_rate_ * kMinRateLimitRatio;
  if (rate_limit_ == 0 && static_cast<double>(bytes_per_second) < min_limit) return;
  const double limit = std::max(static_cast<double>(bytes_per_second), min_limit);
  if (now < rate_limit_expiry_time_ && limit > rate_limit_) return;
  rate_limit_ = limit;
  rate_limit_expiry_time_ = now + kRateLimitLifetime;
}

// An admitted connection may pipeline many writes before UpdateDebt runs again.
bool WriteThrottle::IsRateLimitExceeded() const {
  if (rate_limit_ == 0) return false;
  const LogAddress end = writer_.GetPendingEnd();
  return rate_limit_debt_bytes_ + static_cast<double>(end - std::min(end, charged_end_)) > 0;
}

bool WriteThrottle::CanAdmitWriter() const { return debt_bytes_ <= 0 && !IsOverloaded(); }

bool WriteThrottle::AreMemberWritesDelayed() const {
  if (!core_.is_writing || !core_.ranges->IsRotationBlocked()) return false;
  core_.ranges->StartRotationIfBlocked();
  return true;
}

bool WriteThrottle::AreMemberWritesStopped() const {
  return AreMemberWritesDelayed() && !core_.ranges->CanMoveStagedRecords();
}

Waiter WriteThrottle::WaitForAdmission() {
  if (waiters_.empty()) core_.progress.NotifyAll();
  return {core_.runtime, &waiters_};
}

Task<> WriteThrottle::Admit() {
  while (AreMemberWritesDelayed()) co_await core_.runtime.Sleep(kPressurePollInterval);
  if (!IsAdmissionDelayed()) co_return;
  do {
    co_await WaitForAdmission();
  } while (IsOverloaded());
}

void WriteThrottle::ReleaseWaiters() {
  while (!waiters_.empty()) core_.runtime.Wake(waiters_.front());
}

Task<> WriteThrottle::Run() {
  Runtime& runtime = core_.runtime;
  while (true) {
    const double pressure = ComputePressure();
    core_.context.background_group.set_weight(static_cast<uint32_t>(std::lerp(
        kMinBackgroundWeight, kMaxBackgroundWeight, std::min(1.0, pressure / kMaxWeightPressure))));
    core_.context.is_background_work_urgent =
        core_.IsReadable() && (pressure >= kMaxWeightPressure || checkpointer_.IsLate() ||
                               core_.ranges->IsNearlyOverloaded());
    const double disk_pressure = ComputeDiskPressure();
    if (disk_pressure > 0) checkpointer_.RequestToFreeSpace();
    // Commits never wait for the memory or the replay time of a replica, only for its disk space.
    UpdateDebt(core_.is_writing ? pressure : disk_pressure);
    UpdateCondition();
    if (!waiters_.empty() && CanAdmitWriter()) {
      runtime.Wake(waiters_.front());
      // The admitted writer runs first, so that its writes count against the next one.
      co_await (runtime.IsTimeSliceOver() ? runtime.Yield() : runtime.WaitForEndOfTurn());
    } else if (debt_bytes_ > 0 && pressure >= kMaxWeightPressure) {
      co_await runtime.Sleep(kBurstInterval);
    } else if (!waiters_.empty() || debt_bytes_ > 0 || rate_limit_ > 0) {
      co_await core_.progress.WaitFor(kPressurePollInterval);
    } else {
      co_await core_.progress.Wait(first_debt_time_ ? last_debt_time_ + kConditionDelay
                                                    : kNoDeadline);
    }
  }
}

double WriteThrottle::ComputeLogPressure(uint64_t budget_bytes) const {
  if (!core_.IsReadable() || disk_.IsFull()) return 0;
  return ComputeWritePressure(checkpointer_.CountUnfrozenBytes(), budget_bytes,
                              checkpointer_.EstimateProgress());
}

double WriteThrottle::ComputeDiskPressure() const {
  return ComputeLogPressure(disk_.GetUnflushedLimit() / 4 * 3);
}

double WriteThrottle::ComputePressure() const {
  if (!core_.IsReadable()) return 0;
  return std::max({ComputeDiskPressure(), ComputeLogPressure(checkpointer_.GetUnfrozenLimit() / 2),
                   core_.ranges->GetWritePressure()});
}

void WriteThrottle::UpdateDebt(double pressure) {
  const LogAddress end = core_.is_writing ? writer_.GetPendingEnd() : core_.log->end().address;
  // The end also jumps when the log is opened or replaced.
  const uint64_t written_bytes =
      std::min(end - std::min(end, std::exchange(charged_end_, end)), max_pending_bytes_);
  const MonotonicTime now = core_.runtime.Now();
  const double seconds = ToFractionalSeconds(now - std::exchange(charge_time_, now));
  recent_rate_ = recent_rate_ * std::max(0.0, 1 - seconds / kRecentRateWindowSeconds) +
                 static_cast<double>(written_bytes) / kRecentRateWindowSeconds;
  peak_rate_ =
      std::max({recent_rate_, kMinPeakRate, peak_rate_ * (1 - seconds / kPeakRateWindowSeconds)});
  if (const auto limit = core_.leases->GetWriteRateLimit()) LimitWriteRate(*limit);
  if (now >= rate_limit_expiry_time_ || !core_.is_writing) {
    rate_limit_ = 0;
    rate_limit_expiry_time_ = std::min(rate_limit_expiry_time_, now);
  }
  rate_limit_debt_bytes_ = std::clamp(
      rate_limit_debt_bytes_ + static_cast<double>(written_bytes) - rate_limit_ * seconds,
      -rate_limit_ * kMaxCreditSeconds, rate_limit_ * kMaxRateLimitDebtSeconds);
  if (pressure == 0) {
    debt_bytes_ = 0;
    return;
  }
  const double rate = peak_rate_ * std::max((1 - pressure) / pressure, kMinRateRatio);
  debt_bytes_ = std::clamp(debt_bytes_ + static_cast<double>(written_bytes) - rate * seconds,
                           -rate * kMaxCreditSeconds, rate * kMaxDebtSeconds);
}

void WriteThrottle::UpdateCondition() {
  const MonotonicTime now = core_.runtime.Now();
  if (debt_bytes_ > 0 || rate_limit_debt_bytes_ > 0) {
    core_.runtime.ReachProbe("store.writes_paced");
    last_debt_time_ = now;
    if (!first_debt_time_) first_debt_time_ = now;
    if (now - *first_debt_time_ >= kConditionDelay && !condition_.is_raised()) {
      condition_.Raise(rate_limit_ > 0
                           ? "writes arrive faster than a migration copies them, or than a sync "
                             "can under the lease cap"
                           : "writes arrive faster than checkpoints and merges store them");
    }
  } else if (now - last_debt_time_ >= kConditionDelay) {
    first_debt_time_.reset();
    condition_.Clear();
  }
}

}  // namespace pinkv
