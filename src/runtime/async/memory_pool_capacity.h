// Configuration of the per-thread free lists in memory_pool.h.
#pragma once

#include <cstddef>

namespace pinkv {

// Lowers the bytes that the calling thread's free lists may retain, from the default of 8 MiB.
void LimitMemoryPool(size_t capacity_bytes);
// Gives the calling thread a huge page, from which it takes small blocks first. Blocks from the
// heap lie on many pages, and a TLB miss costs more than a coroutine call. The page is never freed.
void EnableMemoryPoolArena();

}  // namespace pinkv
