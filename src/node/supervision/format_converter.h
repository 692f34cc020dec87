// Rewrites the data files that older releases wrote. See journal/format-conversion.md.
#pragma once

#include "cluster/membership/copy_context.h"
#include "node/loops/node_loop.h"
#include "storage/log/repair_source.h"

namespace pinkv {

// Converts the files of the copy as fast as its compactions and merges allow, once the cluster has
// format level 5. The copies of a shard take turns in the order of their ids. A leased file, or one
// that does not fit on the disk, waits and delays no other copy. Never returns.
Task<> ConvertOlderFormats(NodeLoop& loop, CopyContext& context, RepairSource& repair);

}  // namespace pinkv
