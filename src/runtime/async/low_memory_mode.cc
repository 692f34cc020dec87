#include "runtime/async/low_memory_mode.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <span>

namespace pinkv {
namespace {

// By default, glibc raises both thresholds whenever a larger block is freed.
constexpr int kMinMappedBlockBytes = 128 * kKiB;
constexpr int kTrimThresholdBytes = kMiB;

constinit std::atomic<bool> is_enabled = false;

// The kernel maps the pages of a read-only segment again when they are used. Most of those that
// loading the program and parsing its settings have touched never are.
int UnmapReadOnlyPages(dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    const uintptr_t page_offset = address % getpagesize();
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as integers.
    madvise(reinterpret_cast<void*>(address - page_offset), page_offset + segment.p_memsz,
            MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

void EnableLowMemoryMode() {
  is_enabled = true;
  // An event loop that moves to another thread could not reuse the free memory of its old arena.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, kMinMappedBlockBytes);
  mallopt(M_TRIM_THRESHOLD, kTrimThresholdBytes);
  dl_iterate_phdr(UnmapReadOnlyPages, nullptr);
}

bool IsLowMemoryModeEnabled() { return is_enabled; }

}  // namespace pinkv
