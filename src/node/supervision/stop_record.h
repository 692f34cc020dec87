// The file that lets the copies of a node that has stopped in order resume as trusted, so that
// their shards need no further copy to elect a primary. See membership/stopped_copy.h.
#pragma once

#include "node/loops/node_loop.h"
#include "node/supervision/data_directory.h"

namespace pinkv {

// Adds the recorded stops of the copies in `contents` to NodeState::closed_copies. Returns whether
// there is a file. An unreadable one records no stop.
Task<bool> LoadStopRecord(NodeLoop& loop, const DataDirectoryContents& contents);
// After a rollback of etcd, a leftover record could hide this process.
Task<> DeleteStopRecordOnceRegistered(NodeLoop& loop);
// Closes the copies of all loops, and records those that are trusted or still could be.
Task<> CloseCopiesAndRecordStop(NodeLoop& control_loop);

}  // namespace pinkv
