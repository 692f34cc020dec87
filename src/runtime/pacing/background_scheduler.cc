// The scheduler simulates a server that divides the controller's rate continuously between the
// classes with a backlog. A step starts when the earlier steps of its class have been served.
// Waiters compute their own start time, so threads never wake each other. A cancelled step counts
// as served, so that the steps which failed transfers had queued do not delay their retries.
#include "runtime/pacing/background_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/pacing/bandwidth_quota.h"

#include "runtime/async/low_memory_mode.h"
#include "runtime/pacing/input_tick.h"

namespace pinkv {
namespace {

using Seconds = std::chrono::duration<double>;

// Indexed by WorkClass.
constexpr std::array kWeights = {16.0, 8.0, 4.0, 2.0, 1.0};
// A waiter notices a higher rate after at most this long.
constexpr Duration kMaxSleepDuration = 10ms;
constexpr Duration kMaxRelaySleepDuration = 1s;
// A relay that wakes late may make up for this much time.
constexpr Duration kMaxRelayCredit = 2ms;
// A repair counts as running for this long after a step.
constexpr Duration kRepairIdleTimeout = 500ms;
constexpr auto kRepairIndex = static_cast<size_t>(WorkClass::kRepair);
// The time constant of the moving average of required work.
constexpr double kRequiredRateWindowSeconds = 0.25;

constexpr double kMinFastDiskRate = 200'000'000;

Duration ComputeDuration(uint64_t byte_count, double rate) {
  return std::chrono::floor<Duration>(Seconds(static_cast<double>(byte_count) / rate));
}

bool IsTransfer(size_t class_index) {
  const auto work_class = static_cast<WorkClass>(class_index);
  return work_class == WorkClass::kRepair || work_class == WorkClass::kRebalance;
}

}  // namespace

BackgroundScheduler::BackgroundScheduler(uint64_t max_transfer_bytes_per_second,
                                         uint64_t min_transfer_bytes_per_second)
    : disk_controller_(kMinDiskRate, 500us),
      disk_quota_(std::make_unique<BandwidthQuota>()),
      link_controller_(kMinLinkRate, 1ms) {
  static_assert(kWeights.size() == kClassCount);
  SetTransferRates(max_transfer_bytes_per_second, min_transfer_bytes_per_second);
}

BackgroundScheduler::~BackgroundScheduler() = default;

void BackgroundScheduler::SetTransferRates(uint64_t max_bytes_per_second,
                                           uint64_t min_bytes_per_second) {
  const std::lock_guard lock(mutex_);
  max_transfer_rate_ = max_bytes_per_second == 0 ? RateController::kMaxRate
                                                 : static_cast<double>(max_bytes_per_second);
  min_transfer_rate_ = static_cast<double>(min_bytes_per_second);
  relays_busy_until_ = std::min(relays_busy_until_, served_until_);
}

Task<> BackgroundScheduler::Acquire(Runtime& runtime, WorkClass work_class, uint64_t byte_count) {
  const auto class_index = static_cast<size_t>(work_class);
  const double position = EnqueueStep(runtime.Now(), class_index, byte_count);
  absl::Cleanup cancel_step = [&] {
    const std::lock_guard lock(mutex_);
    served_bytes_[class_index] =
        std::min(requested_bytes_[class_index],
                 served_bytes_[class_index] + static_cast<double>(byte_count));
  };
  co_await runtime.Yield();
  while (const auto delay = ComputeDelay(runtime.Now(), class_index, position)) {
    co_await runtime.Sleep(*delay);
  }
  std::move(cancel_step).Cancel();
}

Task<> BackgroundScheduler::AcquireForRelay(Runtime& runtime, uint64_t byte_count) {
  co_await runtime.Yield();
  while (const auto delay = TryStartRelayStep(runtime.Now(), byte_count)) {
    co_await runtime.Sleep(*delay);
  }
}

std::optional<Duration> BackgroundScheduler::TryStartRelayStep(MonotonicTime now,
                                                               uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  ServeUntil(now);
  const MonotonicTime start = std::max(relays_busy_until_, transfers_paused_until_);
  if (now < start) return std::min(start - now, kMaxRelaySleepDuration);
  relays_busy_until_ =
      std::max(start, now - kMaxRelayCredit) +
      ComputeDuration(byte_count, std::min(ComputeUnsharedRate(), max_transfer_rate_));
  return std::nullopt;
}

uint64_t BackgroundScheduler::ChooseStepBytes(Runtime& runtime) {
  if (IsLowMemoryModeEnabled()) return kBackgroundStepBytes;
  const std::lock_guard lock(mutex_);
  ServeUntil(runtime.Now());
  // Within a quota the disk is fast, and large steps leave more of its operations to clients.
  if (disk_quota_->GetLocalLimit(served_until_)) return kMiB;
  return std::max(ComputeDiskRate(), min_transfer_rate_) >= kMinFastDiskRate ? kMiB
                                                                             : kBackgroundStepBytes;
}

Duration BackgroundScheduler::ChargeCatchUp(Runtime& runtime, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  ServeUntil(runtime.Now());
  const auto bytes = static_cast<double>(byte_count);
  disk_controller_.RecordBackgroundBytes(bytes);
  link_controller_.RecordBackgroundBytes(bytes);
  return ComputeDuration(byte_count, ComputeUnsharedRate());
}

bool BackgroundScheduler::HasForegroundWork() const {
  return disk_controller_.GetRate(served_until_) < RateController::kMaxRate;
}

double BackgroundScheduler::ComputeDiskRate() const {
  const double rate = disk_controller_.GetRate(served_until_);
  if (!HasForegroundWork()) return rate;
  return std::min(rate, disk_quota_->GetTransferLimit(served_until_).value_or(rate));
}

double BackgroundScheduler::ComputeLocalCeiling() const {
  if (!HasForegroundWork()) return RateController::kMaxRate;
  return disk_quota_->GetLocalLimit(served_until_).value_or(RateController::kMaxRate);
}

double BackgroundScheduler::ComputeUnsharedRate() const {
  const double rate = std::min(ComputeDiskRate(), link_controller_.GetRate(served_until_));
  return std::max(rate, min_transfer_rate_);
}

void BackgroundScheduler::PauseTransfers(Runtime& runtime, Duration duration) {
  const std::lock_guard lock(mutex_);
  ServeUntil(runtime.Now());
  transfers_paused_until_ = std::max(transfers_paused_until_, served_until_ + duration);
}

Duration BackgroundScheduler::ReserveLogWrite(Runtime& runtime) {
  const std::lock_guard lock(mutex_);
  ServeUntil(runtime.Now());
  return commit_pacer_.ReserveWrite(served_until_);
}

void BackgroundScheduler::CountLogWrite(Runtime& runtime, uint64_t log_id) {
  const std::lock_guard lock(mutex_);
  commit_pacer_.CountWrite(std::max(runtime.Now(), served_until_), log_id);
  if (InputTick* tick = runtime.FindInputTick()) {
    tick->RequestMinInterval(runtime.Now(), commit_pacer_.GetMinCommitInterval());
  }
}

std::optional<double> BackgroundScheduler::GetLogWriteLimit() {
  const std::lock_guard lock(mutex_);
  return commit_pacer_.GetRateLimit();
}

void BackgroundScheduler::ReportCommitLatency(Runtime& runtime, Duration latency) {
  const std::lock_guard lock(mutex_);
  ServeUntil(runtime.Now());
  disk_controller_.RecordLatency(served_until_, latency);
  commit_pacer_.RecordLatency(served_until_, latency);
  disk_quota_->RecordLatency(served_until_, latency);
}

void BackgroundScheduler::ReportReadLatency(Runtime& runtime, Duration latency) {
  const std::lock_guard lock(mutex_);
  ServeUntil(runtime.Now());
  // Unpaced work would stall at any limit.
  if (HasForegroundWork()) disk_quota_->RecordLatency(served_until_, latency);
}

void BackgroundScheduler::ReportRoundTrip(Runtime& runtime, Duration round_trip) {
  const std::lock_guard lock(mutex_);
  ServeUntil(runtime.Now());
  link_controller_.RecordLatency(served_until_, round_trip);
}

void BackgroundScheduler::ReportRequiredWork(Runtime& runtime, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  ServeUntil(runtime.Now());
  required_rate_ += static_cast<double>(byte_count) / kRequiredRateWindowSeconds;
}

double BackgroundScheduler::EnqueueStep(MonotonicTime now, size_t class_index,
                                        uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  ServeUntil(now);
  if (class_index == kRepairIndex) repair_active_until_ = served_until_ + kRepairIdleTimeout;
  const double position = requested_bytes_[class_index];
  requested_bytes_[class_index] +=
      std::max(static_cast<double>(byte_count), ComputeMinStepBytes(class_index));
  return position;
}

// Transfers that the link holds below the disk's rate may use as many operations as at that rate.
double BackgroundScheduler::ComputeMinStepBytes(size_t class_index) const {
  if (!IsTransfer(class_index)) return kBytesPerOperation;
  const double link_rate = std::min(link_controller_.GetRate(served_until_), max_transfer_rate_);
  return kBytesPerOperation * std::min(1.0, link_rate / disk_controller_.GetRate(served_until_));
}

std::optional<Duration> BackgroundScheduler::ComputeDelay(MonotonicTime now, size_t class_index,
                                                          double position) {
  const std::lock_guard lock(mutex_);
  ServeUntil(now);
  const double remaining_bytes = position - served_bytes_[class_index];
  if (remaining_bytes <= 0) return std::nullopt;
  const Seconds delay(remaining_bytes / ComputeClassRates()[class_index]);
  return std::chrono::ceil<Duration>(std::min<Seconds>(delay, kMaxSleepDuration));
}

BackgroundScheduler::PerClass BackgroundScheduler::ComputeClassRates() const {
  double transfer_weight = 0;
  double local_weight = 0;
  for (size_t index = 0; index < kClassCount; ++index) {
    if (GetBacklog(index) > 0)
      (IsTransfer(index) ? transfer_weight : local_weight) += kWeights[index];
  }
  const double total_rate = ComputeDiskRate();
  double link_rate = std::min(link_controller_.GetRate(served_until_), max_transfer_rate_);
  // A running repair without a backlog waits for the network, where TCP ignores the weights.
  if (served_until_ < repair_active_until_ && GetBacklog(kRepairIndex) <= 0) {
    link_rate = std::min(link_rate, kMinLinkRate);
  }
  if (served_until_ < transfers_paused_until_) link_rate = 0;
  const double transfer_share =
      transfer_weight == 0
          ? 0
          : std::min(total_rate * transfer_weight / (transfer_weight + local_weight), link_rate);
  const double transfer_rate =
      std::min(std::max(transfer_share, min_transfer_rate_), max_transfer_rate_);
  // A transfer waits for checkpoints, and its receiver has to flush the tail that it spooled.
  const double local_share = total_rate - transfer_share;
  const double local_ceiling = std::max(ComputeLocalCeiling() - transfer_share, kMinDiskRate);
  const double local_rate =
      std::max({std::min(local_share, local_ceiling), min_transfer_rate_, required_rate_});
  PerClass rates{};
  for (size_t index = 0; index < kClassCount; ++index) {
    if (GetBacklog(index) <= 0) continue;
    rates[index] = kWeights[index] * (IsTransfer(index) ? transfer_rate / transfer_weight
                                                        : local_rate / local_weight);
  }
  return rates;
}

void BackgroundScheduler::ServeUntil(MonotonicTime now) {
  // Each loop caches the time, so `now` may be behind that of another loop.
  if (now <= served_until_) return;
  // Each iteration ends at `now`, or when a class has no backlog left and the shares change.
  for (double remaining_seconds = ToFractionalSeconds(now - served_until_);
       remaining_seconds > 0;) {
    const PerClass rates = ComputeClassRates();
    double seconds = remaining_seconds;
    for (size_t index = 0; index < kClassCount; ++index) {
      if (rates[index] > 0) seconds = std::min(seconds, GetBacklog(index) / rates[index]);
    }
    for (size_t index = 0; index < kClassCount; ++index) {
      if (rates[index] <= 0) continue;
      const bool is_drained = GetBacklog(index) / rates[index] <= seconds;
      const double byte_count = rates[index] * seconds;
      served_bytes_[index] =
          is_drained ? requested_bytes_[index] : served_bytes_[index] + byte_count;
      disk_controller_.RecordBackgroundBytes(byte_count);
      disk_quota_->RecordBackgroundBytes(byte_count);
      if (IsTransfer(index)) link_controller_.RecordBackgroundBytes(byte_count);
    }
    remaining_seconds -= seconds;
  }
  required_rate_ *=
      std::max(0.0, 1 - ToFractionalSeconds(now - served_until_) / kRequiredRateWindowSeconds);
  served_until_ = now;
}

}  // namespace pinkv
