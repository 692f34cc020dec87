// Deletes large files without stalling the disk. See journal/file-deletion.md.
#pragma once

#include <string>

#include "runtime/async/runtime.h"
#include "runtime/pacing/background_scheduler.h"

namespace pinkv {

// Frees the space of `file` in small steps, unless another name or another File refers to it. It
// has been removed from `directory`. Fails only if syncing `directory` fails.
Task<Status> ShrinkRemovedFile(Runtime& runtime, std::string directory, File& file);

// Deletes a closed copy's directory. A crash leaves it intact or under a name that ends in
// ".removed", never partly deleted under its own name. Accepts such a name too.
Task<Status> RemoveCopyDirectory(Runtime& runtime, BackgroundScheduler& scheduler,
                                 std::string directory);

}  // namespace pinkv
