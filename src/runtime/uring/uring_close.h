#pragma once

#include <liburing.h>

#include "base/sanitizer_hooks.h"
#include "runtime/posix/posix.h"

namespace pinkv {

// Makes `entry` close `descriptor`.
inline void PrepareDescriptorClose(io_uring_sqe* entry, FileDescriptor descriptor) {
  // ThreadSanitizer cannot intercept io_uring. It would take the next user of the number for a
  // concurrent user of `descriptor`.
  IF_TSAN(__sanitizer_syscall_pre_close(descriptor.get()));
  io_uring_prep_close(entry, descriptor.Release());
}

}  // namespace pinkv
