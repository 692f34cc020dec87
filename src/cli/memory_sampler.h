// Measures and adjusts the process's resident memory on a thread of its own.
#pragma once

#include <cstdint>
#include <functional>
#include <thread>

namespace pinkv {

// Calls `report` with the size in bytes, several times a second. Above `trim_threshold_bytes` it
// also makes the allocator return free pages, without which a smaller cache would not lower the
// size. Near that threshold it does so less often. It refills a huge-page reserve of
// `reserve_bytes`.
std::jthread StartMemorySampler(uint64_t trim_threshold_bytes, uint64_t reserve_bytes,
                                std::function<void(uint64_t)> report);

}  // namespace pinkv
