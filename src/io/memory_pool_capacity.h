// Configuration of the per-thread free lists in io/memory_pool.h.
#pragma once

#include <cstddef>

namespace pinkv {

// Lowers the bytes that the calling thread's free lists may retain, from the default of 8 MiB.
void LimitMemoryPool(size_t capacity_bytes);

}  // namespace pinkv
