#include "cluster/placement/failover.h"

#include <string>
#include <utility>

namespace pinkv {
namespace {

constexpr Duration kFailoverTimeout = 30s;

PlanStep PlanPrimaryRequest(Versioned<OperationRecord> operation, const ShardRecord& shard,
                            Versioned<PlacementRecord> placement) {
  OperationRecord& record = operation.record;
  record.state = OperationState::kRunning;
  record.epoch = shard.epoch;
  record.source_node = shard.FindMember(shard.primary)->node;
  ++record.attempt;
  placement.record.primary_request = {record.target_node, shard.epoch};
  PlanStep step{.description = fmt::format("operation {} requests node {} as primary of shard {}",
                                           record.id, record.target_node, shard.id)};
  AddSwap(step.transaction, record, operation.revision);
  AddSwap(step.transaction, placement.record, placement.revision);
  return step;
}

// The operator has put these primaries together, so the planner must not move the others instead.
void PinOtherPrimaries(MetadataTransaction& transaction, const ClusterView& view, ShardId moved_id,
                       const std::string& node) {
  for (const auto& [id, shard] : view.shards) {
    const Member* primary = shard.record.FindMember(shard.record.primary);
    if (id == moved_id || primary == nullptr || primary->node != node ||
        !view.placements.contains(id) ||
        transaction.writes.size() == MetadataTransaction::kMaxOperations) {
      continue;
    }
    Versioned<PlacementRecord> placement = view.placements.at(id);
    if (std::exchange(placement.record.pinned_epoch, shard.record.epoch) != shard.record.epoch) {
      AddSwap(transaction, placement.record, placement.revision);
    }
  }
}

}  // namespace

std::optional<PlanStep> PlanFailover(const PlanInputs& inputs,
                                     const Versioned<OperationRecord>& operation) {
  const ClusterView& view = inputs.view;
  const OperationRecord& record = operation.record;
  if (!view.shards.contains(record.shard) || !view.placements.contains(record.shard)) {
    return PlanOperationEnd(operation, inputs.now, OperationState::kFailed,
                            fmt::format("shard {} has no placement", record.shard));
  }
  const ShardRecord& shard = view.shards.at(record.shard).record;
  Versioned<PlacementRecord> placement = view.placements.at(record.shard);
  const auto end_operation = [&](OperationState state, std::string detail) {
    PlanStep step = PlanOperationEnd(operation, inputs.now, state, std::move(detail));
    placement.record.primary_request.reset();
    AddSwap(step.transaction, placement.record, placement.revision);
    return step;
  };

  const Member* primary = shard.FindMember(shard.primary);
  if (primary == nullptr || !shard.HasVoterOn(record.target_node)) {
    return end_operation(
        OperationState::kFailed,
        fmt::format("shard {} has no voter on node {} any more; repeat the command", shard.id,
                    record.target_node));
  }
  if (primary->node == record.target_node) {
    placement.record.pinned_epoch = shard.epoch;
    PlanStep step = end_operation(OperationState::kSucceeded, "");
    PinOtherPrimaries(step.transaction, view, shard.id, record.target_node);
    return step;
  }
  if (view.GetObservedAge(record.id, inputs.monotonic_now) > kFailoverTimeout) {
    return end_operation(OperationState::kFailed,
                         fmt::format("the primary is still on node {} after {} ms", primary->node,
                                     kFailoverTimeout / 1ms));
  }
  if (record.epoch == shard.epoch) return std::nullopt;
  return PlanPrimaryRequest(operation, shard, placement);
}

}  // namespace pinkv
