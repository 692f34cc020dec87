// The expiry field of a record: a deadline in Unix milliseconds, or, if it is negative, a deadline
// tagged with a generation. See store/expiry_state.h and docs/formats/record-log.md.
#pragma once

#include <cstdint>
#include <limits>

#include "base/units.h"

namespace pinkv {

inline constexpr UnixMillis kNoExpiry = 0;
inline constexpr UnixMillis kMaxUnixMillis = std::numeric_limits<UnixMillis>::max();
inline constexpr int kTaggedDeadlineBitCount = 44;
inline constexpr UnixMillis kMaxTaggedDeadline = (UnixMillis{1} << kTaggedDeadlineBitCount) - 1;
inline constexpr uint32_t kMaxExpiryGeneration = (1U << (63 - kTaggedDeadlineBitCount)) - 1;

// Requires 0 < deadline <= kMaxTaggedDeadline and generation <= kMaxExpiryGeneration.
constexpr UnixMillis TagDeadline(UnixMillis deadline, uint32_t generation) {
  return ~(UnixMillis{generation} << kTaggedDeadlineBitCount | deadline);
}

constexpr UnixMillis GetDeadline(UnixMillis stored_expiry) {
  return stored_expiry >= 0 ? stored_expiry : ~stored_expiry & kMaxTaggedDeadline;
}

// 0 for an untagged deadline.
constexpr uint32_t GetExpiryGeneration(UnixMillis stored_expiry) {
  return stored_expiry >= 0 ? 0 : static_cast<uint32_t>(~stored_expiry >> kTaggedDeadlineBitCount);
}

}  // namespace pinkv
