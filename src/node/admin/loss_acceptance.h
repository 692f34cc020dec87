// `pinkv accept-loss`, which any node runs for the whole cluster.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// Lets the lost ones among `slots` serve again, and returns them. It follows slots that migrate
// and retries through failovers. Repeating it after an error is safe.
Task<Result<SlotSet>> AcceptSlotLoss(NodeLoop& loop, SlotSet slots);

}  // namespace pinkv
