// How far writers have run ahead of the background work that they depend on.
#pragma once

#include <algorithm>
#include <cstdint>

namespace pinkv {

// Writers have used `used` of a `budget` that has to last until a background job ends, and
// `progress` is the finished fraction of that job. The result is 0 while they use the budget no
// faster than the job advances, and 1 once it is gone.
inline double ComputeWritePressure(uint64_t used, uint64_t budget, double progress) {
  // The end of a job, such as a sync, takes time that its progress does not show.
  constexpr double kMinRemainingWork = 0.25;
  const double headroom = 1 - static_cast<double>(used) / static_cast<double>(budget + 1);
  return std::clamp(1 - headroom / std::max(1 - progress, kMinRemainingWork), 0.0, 1.0);
}

}  // namespace pinkv
