// The arithmetic of slot generations, which a handoff or a recovery's gap raises. Pure.
#pragma once

#include <algorithm>
#include <cstdint>

namespace pinkv {

// Far more than the handoffs of one slot that a recovery can lose.
inline constexpr uint64_t kGenerationGap = 1'000'000;

// The remainder modulo kGenerationGap that `generation` has after any number of gaps. Each later
// handoff increases it, so an equal remainder proves that the slot has not migrated.
inline uint64_t GetGenerationOffset(uint64_t generation) {
  // Separates the offsets of different slots, because a handoff by version 0.3 can lower one.
  constexpr uint64_t kStride = 1'000;
  constexpr uint64_t kMaxStrideCount = kGenerationGap / 2 / kStride;
  if (generation >= kGenerationGap) return generation % kGenerationGap;
  return generation + std::min(generation, kMaxStrideCount) * (kStride - 1);
}

}  // namespace pinkv
