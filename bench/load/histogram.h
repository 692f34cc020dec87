// Latency histograms.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/units.h"

namespace pinkv::bench {

// A monotone map that divides each power of two into 2^precision_bits buckets.
constexpr size_t ComputeLogLinearBucket(uint64_t value, int precision_bits) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - precision_bits - 1);
  return (static_cast<size_t>(shift) << precision_bits) + (value >> shift);
}

class LatencyHistogram {
 public:
  void Record(Duration latency);
  void Merge(const LatencyHistogram& other);

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }
  // Rounded up by at most 1 microsecond or 0.8%. Zero if the histogram is empty.
  Duration ComputeQuantile(double fraction) const;
  // The upper bound and the count of each bucket that is not empty, in ascending order.
  std::vector<std::pair<Duration, uint64_t>> ListBuckets() const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace pinkv::bench
