// Direct file I/O through io_uring.
#pragma once

#include <memory>

#include "runtime/pacing/read_limiter.h"
#include "runtime/posix/posix_file_system.h"
#include "runtime/uring/io_ring.h"
#include "runtime/uring/read_thread.h"

namespace pinkv {

// What the files of one event loop share.
struct UringFileContext {
  Executor& executor;
  IoRing& ring;
  ReadThread& read_thread;
  WorkerPool& workers;
  CancellationShield& shield;
  ReadLimiter reads{executor};
};

std::unique_ptr<File> MakeUringFile(UringFileContext& context, OpenedFile file);

}  // namespace pinkv
