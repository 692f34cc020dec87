// Which time a copy believes, given other machines' clocks. Pure functions.
//
// Every value is an offset from the copy's own wall clock, in milliseconds.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace pinkv {

// Clocks that are this close agree.
inline constexpr int64_t kClockToleranceMillis = 100;
// A clock that is further than this from the agreed time is wrong.
inline constexpr int64_t kMaxClockErrorMillis = 500;
// Keeps the arithmetic on a peer's numbers from overflowing.
inline constexpr int64_t kMaxClockReadingMillis = int64_t{1} << 56;

// The offsets that a reading allows: the clock was read between the request and the reply.
struct OffsetRange {
  int64_t min_ms = 0;
  int64_t max_ms = 0;

  int64_t FindNearest(int64_t offset_ms) const { return std::clamp(offset_ms, min_ms, max_ms); }
  int64_t GetMaxError(int64_t offset_ms) const {
    return std::max(offset_ms - min_ms, max_ms - offset_ms);
  }
  // Not positive if the ranges overlap.
  int64_t GetDistance(const OffsetRange& other) const {
    return std::max(other.min_ms - max_ms, min_ms - other.max_ms);
  }
};

// The offset with which a reading votes, or nullopt if `range` is too wide for a vote.
std::optional<int64_t> EstimateOffset(const OffsetRange& range);

// The correction that the own monotonic clock, at `extrapolated_ms`, and a reading that is too wide
// for a vote support together, or nullopt.
std::optional<int64_t> VerifyExtrapolation(const OffsetRange& range, int64_t extrapolated_ms);

// The first of `extrapolations` that is narrow enough for a vote. Nullopt if there is none, or if
// two disagree: a monotonic clock has then drifted or stopped, and either may be the wrong one.
std::optional<int64_t> FindCommonExtrapolation(std::span<const OffsetRange> extrapolations);

// The correction of the own clock that a majority supports, or nullopt. `offsets_ms` has one
// element for each other machine.
std::optional<int64_t> FindMajorityCorrection(std::vector<int64_t> offsets_ms);

// The correction when the only other machine's clock, at `offset_ms`, disagrees with the own one.
// `extrapolated_ms` is where the last agreed time has advanced to by monotonic clocks. Nullopt if
// either clock may be the wrong one.
std::optional<int64_t> BreakClockTie(int64_t offset_ms, std::optional<int64_t> extrapolated_ms);

}  // namespace pinkv
