#include "cluster/clock/clock_vote.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>

namespace pinkv {
namespace {

// A relative TTL may start and end with opposite errors, each also with an unnoticed step of 50 ms,
// and must be right within a second.
constexpr int64_t kMaxVoteErrorMillis = 400;
// A time that continues by the monotonic clock has about the same error at both ends of a TTL.
constexpr int64_t kMaxExtrapolationErrorMillis = 900;

}  // namespace

std::optional<int64_t> EstimateOffset(const OffsetRange& range) {
  // A link may be slow in one direction only, so clocks that may be right get the smallest offset.
  int64_t offset_ms = range.FindNearest(0);
  if (std::abs(offset_ms) > kMaxClockErrorMillis) {
    offset_ms = std::midpoint(range.min_ms, range.max_ms);
  }
  const int64_t correction_ms = std::abs(offset_ms) <= kClockToleranceMillis ? 0 : offset_ms;
  if (range.GetMaxError(correction_ms) > kMaxVoteErrorMillis) return std::nullopt;
  return offset_ms;
}

std::optional<int64_t> VerifyExtrapolation(const OffsetRange& range, int64_t extrapolated_ms) {
  for (const int64_t correction_ms : {int64_t{0}, extrapolated_ms}) {
    if (std::abs(correction_ms - extrapolated_ms) <= kMaxClockErrorMillis &&
        std::abs(correction_ms - range.FindNearest(correction_ms)) <= kClockToleranceMillis &&
        range.GetMaxError(correction_ms) <= kMaxExtrapolationErrorMillis) {
      return correction_ms;
    }
  }
  return std::nullopt;
}

std::optional<int64_t> FindCommonExtrapolation(std::span<const OffsetRange> extrapolations) {
  std::optional<int64_t> offset_ms;
  for (const OffsetRange& first : extrapolations) {
    if (!offset_ms) offset_ms = EstimateOffset(first);
    for (const OffsetRange& second : extrapolations) {
      if (first.GetDistance(second) > kMaxVoteErrorMillis) return std::nullopt;
    }
  }
  return offset_ms;
}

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
