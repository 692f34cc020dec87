// The configuration, workloads and faults of one seed. Each seed enables only a subset of them
// (swarm testing), because a feature that is always on can mask the states that expose a bug.
#pragma once

#include "simulation/runner/checked_cluster.h"
#include "simulation/workload/simulated_operator.h"

namespace pinkv {

struct SeedPlan {
  CheckedClusterOptions options;
  OperatorOptions operations;
  Duration duration{};

  std::vector<FaultKind> fault_kinds;  // Empty in a fault-free seed.
  bool has_bootstrap_faults = false;
  Duration mean_fault_interval{};
  Duration max_fault_duration{};
  double step_fault_probability = 0;  // For each protocol or storage step.

  std::string ToString() const;
};

SeedPlan DrawSeedPlan(uint64_t seed);

}  // namespace pinkv
