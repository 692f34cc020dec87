// Finds damaged files before a read or a sync needs them.
#pragma once

#include "replication/repair_service.h"

namespace pinkv {

// Verifies each file of the copy about once per `interval`, and all of them at once on request.
// Hands the damaged ones to `repair`.
Task<> ScrubCopy(Store& store, RepairService& repair, Duration interval);

}  // namespace pinkv
