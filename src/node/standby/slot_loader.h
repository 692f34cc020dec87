// Replaces the slots of a standby that have no position, or an outdated one, with their latest
// restorable state. It uses a restore's files, so each slot changes atomically with its position.
#pragma once

#include "node/standby/standby_context.h"

namespace pinkv::standby {

// Never returns.
Task<> LoadSlotsWhenNeeded(StandbyContext& context);

}  // namespace pinkv::standby
