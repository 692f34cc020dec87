// Waiting for a descriptor while the process or the machine has none left.
#pragma once

#include <functional>

#include "base/units.h"

namespace pinkv {

// For the whole process. The default is 0, which suits a command that has only its own files open.
void SetDescriptorTimeout(Duration timeout);

// Blocks, and repeats `attempt` while it returns EMFILE or ENFILE, until that timeout. `attempt`
// returns 0 or an errno value, and so does this function.
int RetryWhileOutOfDescriptors(const std::function<int()>& attempt);

}  // namespace pinkv
