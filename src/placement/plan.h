// The planner's decisions, as pure functions of a ClusterView.
//
// Invariant: a step compares every record that it writes with its revision in the view. Any node
// may therefore commit any step at any later time, and a duplicate or stale step has no effect.
#pragma once

#include <string>
#include <vector>

#include "metadata/cluster_view.h"

namespace pinkv {

struct PlanStep {
  std::string description;
  MetadataTransaction transaction;
};

struct PlanInputs {
  const ClusterView& view;
  UnixMillis now = 0;
  bool is_node_registry_stable = false;  // No node has registered for a few seconds.
};

// The steps that are due now. Committing them may make further steps due.
std::vector<PlanStep> PlanSteps(const PlanInputs& inputs);

// The step that stores `operation.record` in the final `state`.
PlanStep PlanOperationEnd(Versioned<OperationRecord> operation, UnixMillis now,
                          OperationState state, std::string detail = {});

}  // namespace pinkv
