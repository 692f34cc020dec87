// Which time a copy believes, given other machines' clocks. Pure functions.
//
// Every value is an offset from the copy's own wall clock, in milliseconds.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace pinkv {

// Clocks that are this close agree.
inline constexpr int64_t kClockToleranceMillis = 100;
// A clock that is further than this from the agreed time is wrong.
inline constexpr int64_t kMaxClockErrorMillis = 500;

// The correction of the own clock that a majority supports, or nullopt. `offsets_ms` has one
// element for each other machine.
std::optional<int64_t> FindMajorityCorrection(std::vector<int64_t> offsets_ms);

// The correction when the only other machine's clock, at `offset_ms`, disagrees with the own one.
// `extrapolated_ms` is where the last agreed time has advanced to by monotonic clocks. Nullopt if
// either clock may be the wrong one.
std::optional<int64_t> BreakClockTie(int64_t offset_ms, std::optional<int64_t> extrapolated_ms);

}  // namespace pinkv
