#include "runtime/async/page_release.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/units.h"

namespace pinkv {

constexpr size_t kBytesPerStep = 2 * kMiB;

void ReleasePages(std::span<const std::byte> bytes) {
  const auto page_bytes = static_cast<size_t>(getpagesize());
  const auto address = reinterpret_cast<uintptr_t>(bytes.data());
  const size_t offset = AlignUp(address, page_bytes) - address;
  if (bytes.size() < offset + page_bytes) return;
  madvise(const_cast<std::byte*>(bytes.data()) + offset,
          AlignDown(bytes.size() - offset, page_bytes), MADV_DONTNEED);
}

Task<> ReleasePagesInSteps(Executor& executor, std::span<const std::byte> bytes) {
  for (; bytes.size() > kBytesPerStep; bytes = bytes.subspan(kBytesPerStep)) {
    ReleasePages(bytes.first(kBytesPerStep));
    co_await executor.Yield();
  }
}

}  // namespace pinkv
