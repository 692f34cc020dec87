// Access counts with exponential decay, in 16 bits and without an aging pass.
//
// A score is the clock's time plus the binary logarithm of the decayed count. Advancing the clock
// by kUnitsPerDoubling therefore halves every count.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

namespace pinkv {

// 0 stands for no access.
using AccessScore = uint16_t;

class AccessClock {
 public:
  static constexpr int kUnitsPerDoubling = 32;
  // Counts saturate, so the most frequent keys are ordered by their last access.
  static constexpr int kMaxLevel = 3 * kUnitsPerDoubling;
  static constexpr int kMinLevel = -6 * kUnitsPerDoubling;

  void Advance(uint64_t unit_count) { time_ += unit_count; }

  // The logarithm of the decayed count. A score from before the clock wrapped may read too high.
  int GetLevel(AccessScore score) const {
    const int level = static_cast<int16_t>(score - time_);
    return score == 0 || level > kMaxLevel ? kMinLevel : std::max(level, kMinLevel);
  }
  AccessScore GetScore(int level) const { return std::max<AccessScore>(time_ + level, 1); }
  AccessScore AddAccess(AccessScore score) const {
    return GetScore(kNextLevels[GetLevel(score) - kMinLevel]);
  }

 private:
  static inline const auto kNextLevels = [] {
    std::array<uint8_t, kMaxLevel - kMinLevel + 1> levels{};
    for (int level = kMinLevel + 1; level <= kMaxLevel; ++level) {
      const double count = std::exp2(static_cast<double>(level) / kUnitsPerDoubling) + 1;
      levels[level - kMinLevel] =
          std::min<int64_t>(std::lround(std::log2(count) * kUnitsPerDoubling), kMaxLevel);
    }
    return levels;
  }();

  uint16_t time_ = 1;
};

}  // namespace pinkv
