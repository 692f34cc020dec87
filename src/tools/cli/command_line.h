// The subcommands and flags of the `pinkv` executable. See docs/operations.md.
#pragma once

namespace pinkv {

// Returns the exit code: 0 on success, 2 for invalid arguments, and 1 for any other failure.
int RunCommandLine(int argument_count, const char* const* arguments);

}  // namespace pinkv
