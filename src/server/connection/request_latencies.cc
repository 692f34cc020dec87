#include "server/connection/request_latencies.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/latency_histogram.h"

namespace pinkv {

constexpr Duration kUnit =
    LatencyHistogram::GetUpperBound(0) / int64_t{RequestLatencies::kBucketsPerDoubling};

// In units: 1, 2, 3, 4; 5, 6, 7, 8; 10, 12, 14, 16; and so on.
Duration RequestLatencies::GetUpperBound(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket / kBucketsPerDoubling, 1) - 1;
  return kUnit * static_cast<int64_t>((bucket - shift * kBucketsPerDoubling + 1) << shift);
}

void RequestLatencies::Add(Duration duration, uint64_t weight) {
  const auto units = static_cast<uint64_t>((std::max(duration, 1ns) - 1ns) / kUnit);
  const size_t shift = std::bit_width(units / (2 * kBucketsPerDoubling));
  counts[std::min(shift * kBucketsPerDoubling + (units >> shift), kBucketCount - 1)] += weight;
  sum_seconds += std::chrono::duration<double>(duration).count() * static_cast<double>(weight);
}

void RequestLatencies::Merge(const RequestLatencies& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus{});
  sum_seconds += other.sum_seconds;
}

uint64_t RequestLatencies::GetCount() const { return std::reduce(counts.begin(), counts.end()); }

std::optional<Duration> RequestLatencies::EstimateQuantile(double quantile) const {
  double rank = quantile * static_cast<double>(GetCount());
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    const auto count = static_cast<double>(counts[bucket]);
    if (count > 0 && rank <= count) {
      const Duration lower_bound = bucket > 0 ? GetUpperBound(bucket - 1) : 0s;
      return lower_bound +
             std::chrono::round<Duration>((GetUpperBound(bucket) - lower_bound) * (rank / count));
    }
    rank -= count;
  }
  return std::nullopt;
}

}  // namespace pinkv
