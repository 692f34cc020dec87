// Measures and adjusts the process's resident memory on a thread of its own.
#pragma once

#include <cstdint>
#include <functional>
#include <thread>

namespace pinkv {

struct MemorySamplerLimits {
  // Above it, by more than GetUntrimmedExcessBytes, the allocator is made to return free pages,
  // without which a smaller cache would not lower the resident size. Near it that happens only if
  // much of the heap stays free. Below it the heap is moved to huge pages.
  uint64_t trim_threshold_bytes = 0;
  uint64_t reserve_bytes = 0;  // Of the huge-page reserve, which the sampler refills.
  // While client buffers take much of the threshold, any growth of the resident size causes a trim.
  uint64_t client_bytes = 0;
};

// Calls `get_limits`, and `report` with the resident size in bytes, several times a second.
std::jthread StartMemorySampler(std::function<MemorySamplerLimits()> get_limits,
                                std::function<void(uint64_t)> report);

}  // namespace pinkv
