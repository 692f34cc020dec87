// Keeps the flags that describe a node's own condition current in its NodeRecord.
//
// It writes to etcd only when a flag changes. No safety property depends on the flags.
#pragma once

#include <cstdint>

#include "cluster/metadata/records.h"
#include "runtime/async/task.h"

namespace pinkv {

class NodeLoop;

// Maxima over the node's open copies.
struct DiskDemand {
  uint64_t reserved_bytes = 0;
  uint64_t copy_bytes = 0;
  bool has_failed_allocation = false;  // No free byte is usable then.
};

// Updates `is_disk_full` and `is_disk_low`. A flag clears only with a quarter more than its limit.
void UpdateDiskFlags(NodeRecord& node, uint64_t free_bytes, DiskDemand demand);

// Runs on the control loop and never returns. Notify `shutdown_changed` after setting
// `is_stopping`.
Task<> PublishNodeConditions(NodeLoop& control_loop, const bool& is_stopping);

}  // namespace pinkv
