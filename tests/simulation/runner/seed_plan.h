// The configuration, workloads and faults of one seed. Each seed enables only a subset of them
// (swarm testing), because a feature that is always on can mask the states that expose a bug.
#pragma once

#include "simulation/runner/checked_cluster.h"
#include "simulation/workload/simulated_operator.h"

namespace pinkv {

// The seeds from this one on also have an EtcdFailure.
inline constexpr uint64_t kFirstEtcdFailureSeed = 1'000'000'000;

// What happens to etcd for most of a long run, beside the other faults.
enum class EtcdFailure {
  kNone,
  kOutage,
  kSlowness,
  kPartition,  // Each node reaches it or not, at random.
  kRollback,   // The run then ends without a convergence check, because it needs recover-etcd.
};

struct SeedPlan {
  CheckedClusterOptions options;
  OperatorOptions operations;
  Duration duration{};

  std::vector<FaultKind> fault_kinds;  // Empty in a fault-free seed.
  bool has_bootstrap_faults = false;
  Duration mean_fault_interval{};
  Duration max_fault_duration{};
  double step_fault_probability = 0;  // For each protocol or storage step.
  EtcdFailure etcd_failure = EtcdFailure::kNone;

  std::string ToString() const;
};

SeedPlan DrawSeedPlan(uint64_t seed);

}  // namespace pinkv
