#include "base/memory_block.h"

#include <sys/mman.h>

#include <cerrno>

#include "base/check.h"

namespace pinkv {
namespace {

char* MapHugePage() {
  void* mapping =
      mmap(nullptr, 2 * kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  PINKV_CHECK(mapping != MAP_FAILED, "out of memory: mmap failed with errno {}", errno);
  // The kernel maps downward. Keeping the highest aligned page lets it merge adjacent mappings.
  const size_t trailing_bytes = reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  const size_t leading_bytes = kHugePageBytes - trailing_bytes;
  char* page = static_cast<char*>(mapping) + leading_bytes;
  munmap(mapping, leading_bytes);
  if (trailing_bytes > 0) munmap(page + kHugePageBytes, trailing_bytes);
  madvise(page, kHugePageBytes, MADV_HUGEPAGE);
  return page;
}

}  // namespace

MemoryBlock::MemoryBlock(size_t size)
    : data_(size == kHugePageBytes ? MapHugePage() : new char[size], Deleter{size}) {}

void MemoryBlock::Deleter::operator()(char* data) const {
  if (size == kHugePageBytes) {
    munmap(data, size);
  } else {
    delete[] data;
  }
}

}  // namespace pinkv
