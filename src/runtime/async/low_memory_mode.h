// Trades CPU time for a lower peak of the resident size, in a process whose memory limit leaves
// little room for bursts.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace pinkv {

// Below it, the caches may leave less than 24 MiB of a node's limit for bursts.
inline constexpr uint64_t kLowMemoryThresholdBytes = 160 * kMiB;

// All threads then share one heap, large blocks return to the kernel when they are freed, and
// background work uses smaller buffers. Call it before starting threads.
void EnableLowMemoryMode();
bool IsLowMemoryModeEnabled();

}  // namespace pinkv
