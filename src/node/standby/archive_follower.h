// Applies an archive's log to the loaded slots of a standby's primary.
//
// It has no state of its own: after an error, a load or a migration it starts again from the
// positions that the slots have stored. A slot that the log cannot continue is marked as outdated.
#pragma once

#include "node/standby/standby_context.h"

namespace pinkv::standby {

// Never returns.
Task<> FollowArchive(StandbyContext& context);

}  // namespace pinkv::standby
