#include "cluster/placement/plan.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "cluster/placement/copy_moves.h"
#include "cluster/placement/failover.h"
#include "cluster/placement/initialization.h"
#include "cluster/placement/primary_spread.h"
#include "cluster/placement/recovery.h"
#include "cluster/placement/replacement.h"
#include "cluster/placement/resharding.h"
#include "cluster/placement/slot_moves.h"

namespace pinkv {
namespace {

constexpr size_t kMinFinishedOperations = 100;
constexpr size_t kMaxFinishedOperations = 1000;
constexpr Duration kOperationRetention = 10min;

// A sync is reported by its receiver, so one whose receiver is gone would never finish.
std::optional<PlanStep> PlanSyncFailure(const PlanInputs& inputs,
                                        const Versioned<OperationRecord>& sync) {
  const auto placement = inputs.view.placements.find(sync.record.shard);
  if (placement != inputs.view.placements.end() &&
      placement->second.record.HasNode(sync.record.target_node)) {
    return std::nullopt;
  }
  return PlanOperationEnd(sync, inputs.now, OperationState::kFailed,
                          fmt::format("node {} left the placement of shard {}",
                                      sync.record.target_node, sync.record.shard));
}

std::optional<PlanStep> PlanUselessMigrationEnd(const PlanInputs& inputs,
                                                const Versioned<OperationRecord>& migration,
                                                const std::set<ShardId>& leaving_shards) {
  const ShardId target = migration.record.shard;
  if (inputs.view.IsShardRemoved(target)) {
    return PlanOperationEnd(migration, inputs.now, OperationState::kFailed,
                            fmt::format("shard {} was removed", target));
  }
  // A shard that is being removed imports nothing, and the removal may wait for these slots.
  if (!leaving_shards.contains(target)) return std::nullopt;
  return PlanOperationEnd(migration, inputs.now, OperationState::kCancelled,
                          fmt::format("shard {} is being removed", target));
}

PlanStep PlanCancellationStep(const PlanInputs& inputs, const Versioned<OperationRecord>& operation,
                              std::string detail) {
  PlanStep step =
      PlanOperationEnd(operation, inputs.now, OperationState::kCancelled, std::move(detail));
  const OperationType type = operation.record.type;
  if (type == OperationType::kDrainNode || type == OperationType::kReplaceNode) {
    RevertRetirement(step.transaction, inputs.view, operation.record);
  }
  return step;
}

bool IsOrphaned(const ClusterView& view, const OperationRecord& operation) {
  const auto parent = view.operations.find(operation.parent);
  return parent != view.operations.end() &&
         parent->second.record.state > OperationState::kSucceeded;
}

std::optional<PlanStep> PlanOperationPruning(const PlanInputs& inputs) {
  std::vector<const Versioned<OperationRecord>*> finished;
  for (const auto& [id, operation] : inputs.view.operations) {
    // A recovery of the source needs the record of such a migration.
    if (operation.record.IsFinished() &&
        !MayHaveUnpublishedHandoff(inputs.view, operation.record)) {
      finished.push_back(&operation);
    }
  }
  std::ranges::sort(finished, std::greater{}, [](const auto* operation) {
    return std::pair(operation->revision, operation->record.id);
  });
  MetadataTransaction transaction;
  for (size_t index = kMinFinishedOperations; index < finished.size(); ++index) {
    const OperationRecord& operation = finished[index]->record;
    const bool is_recent =
        inputs.view.GetObservedAge(operation.id, inputs.monotonic_now) < kOperationRetention;
    if (is_recent && index < kMaxFinishedOperations) continue;
    RequireUnchanged(transaction, *finished[index]);
    transaction.writes.push_back({GetRecordKey(operation), std::nullopt});
    if (transaction.writes.size() == MetadataTransaction::kMaxOperations) break;
  }
  if (transaction.writes.empty()) return std::nullopt;
  return PlanStep{fmt::format("deleted {} finished operations", transaction.writes.size()),
                  transaction};
}

}  // namespace

std::vector<PlanStep> PlanSteps(const PlanInputs& inputs) {
  std::vector<PlanStep> steps;
  const auto add_step = [&](std::optional<PlanStep> step) {
    if (step) steps.push_back(std::move(*step));
  };
  add_step(PlanInitialization(inputs));
  add_step(PlanCopyMoves(inputs.view));
  add_step(PlanMigrations(inputs));
  const std::set<ShardId> leaving_shards = ListLeavingShards(inputs.view);
  std::set<ShardId> shards_with_failover;
  for (const auto& [id, operation] : inputs.view.operations) {
    if (operation.record.IsFinished()) continue;
    if (IsOrphaned(inputs.view, operation.record)) {
      add_step(PlanCancellationStep(
          inputs, operation, fmt::format("operation {} has ended", operation.record.parent)));
      continue;
    }
    switch (operation.record.type) {
      case OperationType::kSync:
        add_step(PlanSyncFailure(inputs, operation));
        add_step(PlanRepairRelocation(inputs.view, operation.record));
        break;
      case OperationType::kReplaceNode:
        add_step(PlanReplacement(inputs, operation));
        break;
      case OperationType::kFailover:
        if (shards_with_failover.insert(operation.record.shard).second) {
          add_step(PlanFailover(inputs, operation));
        }
        break;
      case OperationType::kDrainNode:
        add_step(PlanDrain(inputs, operation));
        break;
      case OperationType::kAddShard:
        add_step(PlanShardAddition(inputs, operation));
        break;
      case OperationType::kRemoveShard:
      case OperationType::kRebalance:
      case OperationType::kResize:
      case OperationType::kRelieveShard:
        add_step(PlanResharding(inputs, operation));
        break;
      case OperationType::kMigration:
        add_step(PlanUselessMigrationEnd(inputs, operation, leaving_shards));
        break;
    }
  }
  if (shards_with_failover.empty()) add_step(PlanPrimarySpread(inputs));
  add_step(PlanOperationPruning(inputs));
  return steps;
}

Result<PlanStep> PlanCancellation(const PlanInputs& inputs,
                                  const Versioned<OperationRecord>& operation) {
  const OperationRecord& record = operation.record;
  if (record.IsFinished()) {
    return MakeError(ErrorCode::kConflict, "operation {} is in the final state {}", record.id,
                     GetName(record.state));
  }
  using enum OperationType;
  if (record.type == kSync || record.type == kFailover || record.type == kAddShard) {
    return MakeError(ErrorCode::kConflict, "operation {} has type {}, which cannot be cancelled",
                     record.id, GetName(record.type));
  }
  return PlanCancellationStep(inputs, operation, "by the operator");
}

}  // namespace pinkv
