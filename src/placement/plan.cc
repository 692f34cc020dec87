#include "placement/plan.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "placement/failover.h"
#include "placement/initialization.h"
#include "placement/replacement.h"

namespace pinkv {
namespace {

constexpr size_t kMinFinishedOperations = 100;
constexpr size_t kMaxFinishedOperations = 1000;
constexpr UnixMillis kOperationRetentionMillis = 10min / 1ms;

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

std::optional<PlanStep> PlanOperationPruning(const PlanInputs& inputs) {
  std::vector<const Versioned<OperationRecord>*> finished;
  for (const auto& [id, operation] : inputs.view.operations) {
    if (operation.record.IsFinished()) finished.push_back(&operation);
  }
  std::ranges::sort(finished, std::greater{}, [](const auto* operation) {
    return std::pair(operation->revision, operation->record.id);
  });
  MetadataTransaction transaction;
  for (size_t index = kMinFinishedOperations; index < finished.size(); ++index) {
    const OperationRecord& operation = finished[index]->record;
    const bool is_recent = inputs.now - operation.finished_at < kOperationRetentionMillis;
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
  std::set<ShardId> shards_with_failover;
  for (const auto& [id, operation] : inputs.view.operations) {
    if (operation.record.IsFinished()) continue;
    switch (operation.record.type) {
      case OperationType::kSync:
        add_step(PlanSyncFailure(inputs, operation));
        break;
      case OperationType::kReplaceNode:
        add_step(PlanReplacement(inputs, operation));
        break;
      case OperationType::kFailover:
        if (shards_with_failover.insert(operation.record.shard).second) {
          add_step(PlanFailover(inputs, operation));
        }
        break;
      case OperationType::kMigration:
        break;
    }
  }
  add_step(PlanOperationPruning(inputs));
  return steps;
}

PlanStep PlanOperationEnd(Versioned<OperationRecord> operation, UnixMillis now,
                          OperationState state, std::string detail) {
  OperationRecord& record = operation.record;
  PlanStep step{.description =
                    fmt::format("{} operation {} {}{}{}", GetName(record.type), record.id,
                                GetName(state), detail.empty() ? "" : ": ", detail)};
  record.state = state;
  record.detail = std::move(detail);
  record.finished_at = now;
  AddSwap(step.transaction, record, operation.revision);
  return step;
}

}  // namespace pinkv
