// Direct file I/O through io_uring.
#pragma once

#include <memory>
#include <string>

#include "io/cancellation_shield.h"
#include "io/file_system.h"
#include "io/io_ring.h"
#include "io/read_limiter.h"
#include "io/worker_pool.h"

namespace pinkv {

// What the files of one event loop share.
struct UringFileContext {
  Executor& executor;
  IoRing& ring;
  WorkerPool workers;
  CancellationShield shield;
  ReadLimiter reads{executor};
};

// `descriptor` was opened with O_DIRECT. `path` is for error messages. Reads are extended to
// multiples of `read_alignment`.
std::unique_ptr<File> MakeUringFile(UringFileContext& context, std::string path,
                                    FileDescriptor descriptor, uint64_t size,
                                    size_t read_alignment);

}  // namespace pinkv
