// Memory on huge pages for large I/O buffers.
//
// Such a buffer is physically contiguous, so direct I/O pins it at once and gives the disk one
// segment instead of one per 4 KiB. See journal/disk-buffers.md.
#pragma once

#include <cstddef>
#include <memory>

namespace pinkv {

// Enables AllocateOnHugePage for the calling thread. An unused page is freed at once, so the
// process needs a huge-page reserve.
void EnableHugePageBuffers();

// Returns block-aligned memory that any thread may release, or null if the calling thread has not
// enabled it or `size` is outside 64 KiB to 1 MiB.
std::shared_ptr<char> AllocateOnHugePage(size_t size);

}  // namespace pinkv
