// Evens out the load of the primaries over the nodes. See journal/load-balancing.md.
#pragma once

#include <optional>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// Requests handovers that relieve the most loaded nodes. A primary of `inputs.stable_shards` moves
// for any gain. Another moves only for a large gain, once the measurements have settled, and unless
// an operator has placed it. A node takes part in one path of handovers at a time.
std::optional<PlanStep> PlanPrimarySpread(const PlanInputs& inputs);

}  // namespace pinkv
