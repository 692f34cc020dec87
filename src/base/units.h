// Units of time and size.
#pragma once

#include <chrono>
#include <cstdint>

namespace pinkv {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Comes from Executor::Now(), never from steady_clock directly. For timeouts and pacing only.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Milliseconds since the Unix epoch.
using UnixMillis = int64_t;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

constexpr uint64_t AlignDown(uint64_t value, uint64_t alignment) {
  return value / alignment * alignment;
}
constexpr uint64_t AlignUp(uint64_t value, uint64_t alignment) {
  return AlignDown(value + alignment - 1, alignment);
}

inline double ToFractionalSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace pinkv
