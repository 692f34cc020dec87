// The planner's decisions, as pure functions of a ClusterView.
#pragma once

#include <vector>

#include "cluster/placement/plan_step.h"

namespace pinkv {

// The steps that are due now. Committing them may make further steps due.
std::vector<PlanStep> PlanSteps(const PlanInputs& inputs);

// The step that cancels an unfinished operation. Fails for a type that cannot be cancelled.
Result<PlanStep> PlanCancellation(const PlanInputs& inputs,
                                  const Versioned<OperationRecord>& operation);

}  // namespace pinkv
