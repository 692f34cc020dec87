#include "load/random.h"

#include <algorithm>
#include <cmath>

namespace pinkv::bench {

ZipfDistribution::ZipfDistribution(uint32_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      min_area_(ComputeArea(1.5) - 1),
      max_area_(ComputeArea(count + 0.5)) {}

uint32_t ZipfDistribution::DrawIndex(Random& random) const {
  while (true) {
    const double area = std::lerp(min_area_, max_area_, random.DrawFraction());
    const double position = InvertArea(area);
    const double rank = std::clamp(std::round(position), 1.0, count_);
    // The area around a rank exceeds the rank's weight; the excess, at the low end, is rejected.
    if (position >= rank || area >= ComputeArea(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint32_t>(rank) - 1;
    }
  }
}

double ZipfDistribution::ComputeArea(double rank) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(rank) : std::expm1(power * std::log(rank)) / power;
}

double ZipfDistribution::InvertArea(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(power * area) / power);
}

}  // namespace pinkv::bench
