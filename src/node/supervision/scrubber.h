// Finds damaged files before a read or a sync needs them.
#pragma once

#include "cluster/repair/repair_service.h"

namespace pinkv {

// Verifies each file that the copy needs to open about once per `interval`, and all files of its
// checkpoint at once on request. Starts the repair of the damaged ones.
Task<> ScrubCopy(Store& store, RepairService& repair, Duration interval);

}  // namespace pinkv
