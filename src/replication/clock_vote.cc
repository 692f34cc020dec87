#include "replication/clock_vote.h"

#include <algorithm>
#include <cstdlib>

namespace pinkv {

std::optional<int64_t> FindMajorityCorrection(std::vector<int64_t> offsets_ms) {
  if (offsets_ms.empty()) return std::nullopt;
  if (offsets_ms.size() == 1 && std::abs(offsets_ms.front()) > kClockToleranceMillis) {
    return std::nullopt;
  }
  offsets_ms.push_back(0);
  std::ranges::sort(offsets_ms);
  // An even count has two medians. The own clock counts if it lies between them.
  const int64_t median_ms = std::clamp<int64_t>(0, offsets_ms[(offsets_ms.size() - 1) / 2],
                                                offsets_ms[offsets_ms.size() / 2]);
  return std::abs(median_ms) <= kClockToleranceMillis ? 0 : median_ms;
}

std::optional<int64_t> BreakClockTie(int64_t offset_ms, std::optional<int64_t> extrapolated_ms) {
  if (extrapolated_ms) {
    const int64_t own_distance_ms = std::abs(*extrapolated_ms);
    const int64_t other_distance_ms = std::abs(*extrapolated_ms - offset_ms);
    if (std::min(own_distance_ms, other_distance_ms) <= kMaxClockErrorMillis) {
      return own_distance_ms <= other_distance_ms ? 0 : offset_ms;
    }
  }
  if (std::abs(offset_ms) <= kMaxClockErrorMillis) return offset_ms / 2;
  return std::nullopt;
}

}  // namespace pinkv
