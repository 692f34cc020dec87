// Assembles the components of one shard copy and runs them on one event loop.
#pragma once

#include "admin/node_loop.h"
#include "metadata/records.h"
#include "node/data_directory.h"

namespace pinkv {

struct CopyOptions {
  CopyIdentity identity;
  uint64_t cluster_id = 0;
  StoreOptions store;
};

// Succeeds once the shard has removed the copy, and otherwise returns why the copy stopped. On
// return its ports are free and it has no disk operation in flight.
Task<Status> RunCopy(NodeLoop& loop, CopyOptions options);

}  // namespace pinkv
