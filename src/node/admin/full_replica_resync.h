// Gets a demoted replica on a full disk the deletions that its paused stream withholds.
#pragma once

#include "runtime/async/task.h"

namespace pinkv {

class NodeLoop;
struct ServedCopy;

// Returns once the copy should be replaced by a full sync: it is a learner on a full disk, and the
// shard has shrunk so much that a new copy would end that state.
Task<> WaitUntilResyncFreesDisk(NodeLoop& loop, ServedCopy& copy);

}  // namespace pinkv
