#include "load/histogram.h"

#include <cmath>

namespace pinkv::bench {
namespace {

constexpr int kPrecisionBits = 7;

Duration ComputeBucketEnd(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
  return std::chrono::microseconds((bucket - (shift << kPrecisionBits) + 1) << shift);
}

}  // namespace

void LatencyHistogram::Record(Duration latency) {
  const size_t bucket = ComputeLogLinearBucket(latency / 1us, kPrecisionBits);
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  ++buckets_[bucket];
  ++count_;
  max_ = std::max(max_, latency);
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t bucket = 0; bucket < other.buckets_.size(); ++bucket) {
    buckets_[bucket] += other.buckets_[bucket];
  }
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

Duration LatencyHistogram::ComputeQuantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t cumulative_count = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    cumulative_count += buckets_[bucket];
    if (cumulative_count >= rank) return std::min(max_, ComputeBucketEnd(bucket));
  }
  return max_;
}

std::vector<std::pair<Duration, uint64_t>> LatencyHistogram::ListBuckets() const {
  std::vector<std::pair<Duration, uint64_t>> buckets;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    if (buckets_[bucket] == 0) continue;
    buckets.emplace_back(std::min(max_, ComputeBucketEnd(bucket)), buckets_[bucket]);
  }
  return buckets;
}

}  // namespace pinkv::bench
