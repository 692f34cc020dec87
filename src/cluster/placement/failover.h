// The failover operation. It sets a PrimaryRequest and waits; the shard moves the role.
#pragma once

#include <optional>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// The next step of the oldest unfinished failover of a shard.
std::optional<PlanStep> PlanFailover(const PlanInputs& inputs,
                                     const Versioned<OperationRecord>& operation);

}  // namespace pinkv
