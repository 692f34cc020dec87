// Turns two rounds of `PINKV ACTIVITY` replies into the rates that `pinkv top` shows.
#pragma once

#include <map>
#include <string>

#include "node/admin/node_activity.h"

namespace pinkv {

// By node name.
using ActivityRound = std::map<std::string, Result<NodeActivity>>;

// The JSON form of `pinkv top`; see docs/monitoring.md. `overview` is the reply to `PINKV OVERVIEW`
// or `PINKV STATUS`. Call it inside ParseJson: a missing field throws.
Json SummarizeActivity(const Json& overview, const ActivityRound& previous,
                       const ActivityRound& current);

}  // namespace pinkv
