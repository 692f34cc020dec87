// Per-thread free lists for short-lived memory: coroutine frames and I/O buffers.
//
// Any thread may free a block. Under AddressSanitizer nothing is cached, so that it still detects
// use after free. Measurements are in journal/memory-pool.md.
#pragma once

#include <cstddef>

namespace pinkv {

// The result is aligned to kBlockSize if `size` is at least kBlockSize. Aborts if out of memory.
[[gnu::malloc, gnu::returns_nonnull]] void* AllocatePooled(size_t size);
// `size` is the size that `block` was allocated with.
void FreePooled(void* block, size_t size);
// Like realloc: it remaps large blocks instead of copying them, and guarantees no block alignment.
// The new size is the larger one.
void* GrowPooled(void* block, size_t old_size, size_t new_size);

// A base class that makes `new` use the pool; on a promise type, for the coroutine's frame.
struct PoolAllocated {
  static void* operator new(size_t size) { return AllocatePooled(size); }
  static void operator delete(void* block, size_t size) { FreePooled(block, size); }
};

}  // namespace pinkv
