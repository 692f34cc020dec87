// The simulator's source of randomness.
#pragma once

#include <cstdint>
#include <random>

#include "base/units.h"

namespace pinkv {

class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  uint64_t DrawBits() { return engine_(); }
  // Uniform in [0, bound). Requires bound > 0.
  uint64_t DrawBelow(uint64_t bound) {
    return static_cast<uint64_t>(static_cast<__uint128_t>(DrawBits()) * bound >> 64);
  }
  // Uniform in [min, max].
  Duration DrawDuration(Duration min, Duration max) {
    return min + Duration(DrawBelow((max - min).count() + 1));
  }
  uint64_t DrawBetween(uint64_t min, uint64_t max) { return min + DrawBelow(max - min + 1); }
  // Requires a random-access range that is not empty.
  auto& DrawElement(auto& range) { return range[DrawBelow(std::size(range))]; }
  template <typename T>
  T DrawOneOf(std::initializer_list<T> values) {
    return values.begin()[DrawBelow(values.size())];
  }
  bool DrawBool(double probability) {
    return probability > 0 && static_cast<double>(DrawBits() >> 11) * 0x1p-53 < probability;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace pinkv
