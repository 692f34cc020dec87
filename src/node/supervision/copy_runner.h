// Assembles the components of one shard copy and runs them on one event loop.
#pragma once

#include "cluster/metadata/records.h"
#include "node/loops/node_loop.h"
#include "node/supervision/data_directory.h"

namespace pinkv {

struct CopyOptions {
  CopyIdentity identity;
  uint64_t cluster_id = 0;
  StoreOptions store;
};

// See Replicator::is_removed, Replicator::is_outdated and WaitUntilResyncFreesDisk.
enum class CopyExit { kRemoved, kOutdated, kOversized };

// On return the copy's ports are free and it has no disk operation in flight.
Task<Result<CopyExit>> RunCopy(NodeLoop& loop, CopyOptions options);

}  // namespace pinkv
