// An operator who requests operations without waiting for earlier ones.
#pragma once

#include "node/admin/verification.h"
#include "simulation/workload/traffic.h"

namespace pinkv {

enum class OperatorAction {
  kMigrate,
  kReplaceNode,
  kDrainNode,
  kAddShard,
  kRemoveShard,
  kRebalance,
  kCancel,
  kFailover,
  kVerify,
  kRecoverShard,  // Without ACCEPT-DATA-LOSS, so it must be refused.
};

struct OperatorOptions {
  std::vector<OperatorAction> actions;  // Drawn uniformly, so repetition is a weight.
  Duration mean_interval = 1s;
};

// Runs until it is cancelled. Requires at least one action. Unanswered requests stay in `requests`.
Task<> RunOperator(Traffic& traffic, OperatorOptions options, TaskScope& requests);

// Declares each disk lost that was wiped or rolled back, and whose node has long reported a missing
// copy. Runs until it is cancelled.
Task<> DeclareMissingDisksLost(SimulatedCluster& cluster);

// Marks the oldest unfinished migration, if any, as cancelled in etcd.
void CancelMigration(SimulatedCluster& cluster);

// Parses the reply of PINKV VERIFY. Aborts the process if two copies report different content.
ShardVerification CheckVerification(const std::string& reply);

}  // namespace pinkv
