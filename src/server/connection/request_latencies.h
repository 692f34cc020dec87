// A histogram of weighted durations, with four buckets for each one of LatencyHistogram.
#pragma once

#include <array>
#include <optional>

#include "base/units.h"

namespace pinkv {

struct RequestLatencies {
  static constexpr size_t kBucketsPerDoubling = 4;
  // The last bucket also counts every longer duration.
  static constexpr size_t kBucketCount = 20 * kBucketsPerDoubling;
  static Duration GetUpperBound(size_t bucket);

  void Add(Duration duration, uint64_t weight);
  void Merge(const RequestLatencies& other);
  uint64_t GetCount() const;
  // Interpolates within a bucket. Nullopt if the histogram is empty.
  std::optional<Duration> EstimateQuantile(double quantile) const;

  std::array<uint64_t, kBucketCount> counts{};
  double sum_seconds = 0;  // A Duration would overflow within months.
};

}  // namespace pinkv
