// Output on standard error that a stalled reader cannot block. Thread-safe.
#pragma once

#include <string_view>

#include "base/result.h"

namespace pinkv {

// Blocks like write(2) until StartStandardErrorThread is called. From then on it waits for a few
// milliseconds at most, and drops `text` if several MiB are waiting.
void WriteToStandardError(std::string_view text);

// The thread never ends, and inherits the caller's signal mask. Throws std::system_error if it
// cannot start.
void StartStandardErrorThread();
// Waits for the queued text, but not for a stalled reader. Call it before the process ends.
void FlushStandardError();
// Fails while a write has been blocked for a second.
Status CheckStandardError();

}  // namespace pinkv
