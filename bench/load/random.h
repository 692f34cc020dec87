// Seeded random numbers and the Zipf distribution.
#pragma once

#include <cstdint>

namespace pinkv::bench {

// SplitMix64. Seeding is free, so each stored value has its own stream.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t DrawBits() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  // Uniform in [0, bound).
  uint64_t DrawBelow(uint64_t bound) { return (__uint128_t{DrawBits()} * bound) >> 64; }
  // Uniform in [0, 1).
  double DrawFraction() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

// The seed of the independent stream number `index` under `seed`.
inline uint64_t DeriveSeed(uint64_t seed, uint64_t index) {
  return Random(Random(seed).DrawBits() ^ index).DrawBits();
}

// Draws an index in [0, count) with probability proportional to (index + 1)^-exponent, by
// rejection-inversion: exact, in constant time and memory. Exponent 0 is uniform.
class ZipfDistribution {
 public:
  ZipfDistribution(uint32_t count, double exponent);

  uint32_t DrawIndex(Random& random) const;

 private:
  // The integral of x^-exponent from 1 to `rank`, and its inverse.
  double ComputeArea(double rank) const;
  double InvertArea(double area) const;

  double count_;
  double exponent_;
  double min_area_;
  double max_area_;
};

}  // namespace pinkv::bench
