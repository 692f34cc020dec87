// Moves the primary roles away from a node whose disk is full. See journal/disk-reserve.md.
#pragma once

#include "io/task.h"

namespace pinkv {

class NodeLoop;

// While the node is marked with `is_disk_full`, requests a handover of each of its primaries to the
// caught-up replica with the most space, if that is clearly more. Runs on the control loop and
// never returns.
Task<> HandOverFromFullDisk(NodeLoop& control_loop);

}  // namespace pinkv
