#include "runtime/async/low_memory_mode.h"

#include <malloc.h>

#include <atomic>

namespace pinkv {
namespace {

// By default, glibc raises both thresholds whenever a larger block is freed.
constexpr int kMinMappedBlockBytes = 128 * kKiB;
constexpr int kTrimThresholdBytes = kMiB;

constinit std::atomic<bool> is_enabled = false;

}  // namespace

void EnableLowMemoryMode() {
  is_enabled = true;
  // An event loop that moves to another thread could not reuse the free memory of its old arena.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, kMinMappedBlockBytes);
  mallopt(M_TRIM_THRESHOLD, kTrimThresholdBytes);
}

bool IsLowMemoryModeEnabled() { return is_enabled; }

}  // namespace pinkv
