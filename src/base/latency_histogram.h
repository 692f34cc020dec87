// Counts durations in buckets whose upper bounds double.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/units.h"

namespace pinkv {

struct LatencyHistogram {
  // The last bucket has no upper bound.
  static constexpr size_t kBucketCount = 16;
  static constexpr Duration GetUpperBound(size_t bucket) { return 125us * (1 << bucket); }

  void Add(Duration duration) {
    const auto multiple = static_cast<uint64_t>((duration - 1ns) / GetUpperBound(0));
    ++counts[std::min<size_t>(std::bit_width(multiple), kBucketCount - 1)];
    sum += duration;
  }

  std::array<uint64_t, kBucketCount> counts{};
  Duration sum{};
};

}  // namespace pinkv
