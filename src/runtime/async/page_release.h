// Freeing 64 MiB of touched pages takes the kernel about 10 ms, so large buffers return them first.
#pragma once

#include <span>

#include "runtime/async/executor.h"
#include "runtime/async/task.h"

namespace pinkv {

// Both return the whole pages within `bytes`, which are heap memory, to the kernel. The memory
// stays allocated, and its content is lost.
void ReleasePages(std::span<const std::byte> bytes);
// Does nothing for a buffer that is quick to free.
Task<> ReleasePagesInSteps(Executor& executor, std::span<const std::byte> bytes);

}  // namespace pinkv
