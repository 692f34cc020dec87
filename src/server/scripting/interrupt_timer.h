// Interrupts the calling thread periodically, with SIGVTALRM. See journal/lua-scripts.md.
#pragma once

#include <absl/functional/function_ref.h>

namespace pinkv {

// Timers are disabled by default, because they follow real time and a simulation must not.
void SetInterruptTimersEnabled(bool is_enabled);

// Calls `body`, and `handle_interrupt` in a signal handler every millisecond from its tenth on,
// unless the thread is in a shared library other than Lua. That handler runs on the interrupted
// stack and may switch fibers. Calls do not nest.
void RunWithInterrupts(absl::FunctionRef<void()> body, absl::FunctionRef<void()> handle_interrupt);

}  // namespace pinkv
