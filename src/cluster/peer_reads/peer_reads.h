// Spreads a shard's cold reads over the disks of its copies. See journal/peer-reads.md.
//
// A request names one record by the log addresses at which it is current, and the other copy
// returns that record or a miss. So no role, epoch or clock decides whether a reply is valid.
#pragma once

#include "cluster/membership/copy_context.h"
#include "runtime/pacing/read_load_meter.h"

namespace pinkv {

// They never return, and the store outlives them.

// While it runs, the store may send its cold reads to the voters on other hosts.
Task<> RunPeerReadClient(CopyContext& context, ReadLoadMeter& meter);
Task<> RunPeerReadServer(CopyContext& context, ReadLoadMeter& meter);
// Fills the value cache from the primary's after the copy has opened or has been seeded, so that it
// does not become primary with an empty one.
Task<> WarmValueCache(CopyContext& context);

}  // namespace pinkv
