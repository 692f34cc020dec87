#include "tools/cli/memory_sampler.h"

#include <malloc.h>
#include <unistd.h>

#include <fstream>
#include <utility>

#include "base/memory_block.h"
#include "base/units.h"

namespace pinkv {
namespace {

constexpr Duration kSampleInterval = 50ms;
// Trimming locks each arena in turn, which delays that event loop's allocations.
constexpr Duration kMinTrimInterval = 250ms;
// The caches keep a full node below the threshold, so free heap memory would displace them.
constexpr Duration kFullNodeTrimInterval = 10s;
// Client buffers exceed this share only where the minimum of their limit applies. Thousands of them
// fragment the heap faster than kMinTrimInterval allows for.
constexpr uint64_t kClientBurstDivisor = 6;
constexpr uint64_t kMinTrimmedGrowthBytes = 4 * kMiB;

// 0 if /proc is unavailable.
uint64_t ReadResidentBytes() {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

}  // namespace

std::jthread StartMemorySampler(std::function<MemorySamplerLimits()> get_limits,
                                std::function<void(uint64_t)> report) {
  return std::jthread([get_limits = std::move(get_limits),
                       report = std::move(report)](const std::stop_token& stop) {
    uint64_t min_resident_bytes = 0;  // Since the last trim.
    for (Duration since_trim = 0s; !stop.stop_requested(); since_trim += kSampleInterval) {
      const auto [trim_threshold_bytes, reserve_bytes, client_bytes] = get_limits();
      const uint64_t resident_bytes = ReadResidentBytes();
      report(resident_bytes);
      const bool is_nearly_full = resident_bytes > trim_threshold_bytes / 4 * 3;
      min_resident_bytes = std::min(min_resident_bytes, resident_bytes);
      const bool is_client_burst = client_bytes > trim_threshold_bytes / kClientBurstDivisor &&
                                   resident_bytes > trim_threshold_bytes / 2 &&
                                   resident_bytes > min_resident_bytes + kMinTrimmedGrowthBytes;
      if (is_client_burst ||
          (resident_bytes > trim_threshold_bytes && since_trim >= kMinTrimInterval) ||
          (is_nearly_full && since_trim >= kFullNodeTrimInterval)) {
        malloc_trim(0);
        min_resident_bytes = ReadResidentBytes();
        since_trim = 0s;
      }
      RefillHugePageReserve(reserve_bytes);
      std::this_thread::sleep_for(kSampleInterval);
    }
  });
}

}  // namespace pinkv
