#include "runtime/pacing/bandwidth_quota.h"

#include <utility>

namespace pinkv {
namespace {

constexpr Duration kMinStallLatency = 12ms;
// Slow operations that complete closer together belong to one stall.
constexpr Duration kMinStallInterval = 40ms;
// A disk that is often slow seems to stall at intervals just above kMinStallInterval.
constexpr Duration kMinPeriod = 70ms;
constexpr Duration kMaxPeriod = 250ms;
// The intervals of a series differ by at most the period divided by this.
constexpr int kPeriodToleranceDivisor = 20;
constexpr int kSeriesStallCount = 4;
// Stalls at a lower rate normally come from an IOPS cap, which has the same period.
constexpr double kMinQuota = 64 * kMiB;

// The rest is left to the log and to cold reads.
constexpr double kTransferFraction = 0.9;
constexpr double kLocalFraction = 0.7;
constexpr Duration kTransferLimitLifetime = 60s;
constexpr Duration kLocalLimitLifetime = 10min;

}  // namespace

void BandwidthQuota::RecordLatency(MonotonicTime now, Duration latency) {
  if (latency < kMinStallLatency || now - last_stall_end_ < kMinStallInterval) return;
  const Duration interval = now - last_stall_end_;
  const Duration period =
      stall_count_ > 1 ? (last_stall_end_ - first_stall_.end) / (stall_count_ - 1) : interval;
  last_stall_end_ = now;
  if (interval < kMinPeriod || interval > kMaxPeriod ||
      abs(interval - period) > period / kPeriodToleranceDivisor) {
    stall_count_ = 0;
  }
  if (++stall_count_ == kSeriesStallCount) {
    RecordQuota(now, (total_bytes_ - first_stall_.total_bytes) /
                         ToFractionalSeconds(now - first_stall_.end));
    stall_count_ = 1;
  }
  if (stall_count_ == 1) first_stall_ = {now, total_bytes_};
}

void BandwidthQuota::RecordQuota(MonotonicTime now, double rate) {
  // Stalls within the limit have another cause, such as an IOPS cap, or the quota has shrunk. A
  // transfer then measures it again, so that its rate cannot ratchet down; that of local work may.
  // Stalls with hardly any background work say nothing about the quota.
  const std::optional<double> limit = GetTransferLimit(now);
  if (limit && rate <= *limit && rate >= kMinQuota / 2) {
    transfer_limit_end_ = now;
  } else if (rate >= kMinQuota) {
    quota_ = rate;
    transfer_limit_end_ = now + kTransferLimitLifetime;
    local_limit_end_ = now + kLocalLimitLifetime;
  }
}

std::optional<double> BandwidthQuota::GetTransferLimit(MonotonicTime now) const {
  if (!quota_ || now >= transfer_limit_end_) return std::nullopt;
  return kTransferFraction * *quota_;
}

std::optional<double> BandwidthQuota::GetLocalLimit(MonotonicTime now) const {
  if (!quota_ || now >= local_limit_end_) return std::nullopt;
  return kLocalFraction * *quota_;
}

}  // namespace pinkv
