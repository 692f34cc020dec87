#include "cluster/placement/plan_step.h"

#include <algorithm>
#include <utility>

namespace pinkv {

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

PlanStep PlanOperationStart(Versioned<OperationRecord> operation) {
  OperationRecord& record = operation.record;
  PlanStep step{.description =
                    fmt::format("{} operation {} started", GetName(record.type), record.id)};
  record.state = OperationState::kRunning;
  record.attempt = 1;
  AddSwap(step.transaction, record, operation.revision);
  return step;
}

PlanStep PlanOperationCreation(const PlanInputs& inputs, std::vector<OperationRecord> operations) {
  Versioned<OperationCounterRecord> counter = inputs.view.operation_counter;
  PlanStep step{.description = "creates"};
  for (OperationRecord& operation : operations) {
    operation.id = {++counter.record.last_id.value};
    operation.created_at = inputs.now;
    AddSwap(step.transaction, operation, 0);
    step.description +=
        fmt::format("{} {} operation {}", &operation == operations.data() ? "" : ",",
                    GetName(operation.type), operation.id);
  }
  AddSwap(step.transaction, counter.record, counter.revision);
  return step;
}

bool HasMovePlan(OperationType type) {
  using enum OperationType;
  return type == kRebalance || type == kRemoveShard || type == kResize || type == kRelieveShard;
}

std::set<ShardId> ListLeavingShards(const ClusterView& view) {
  std::set<ShardId> shards;
  for (const auto& [id, entry] : view.operations) {
    const OperationRecord& operation = entry.record;
    if (operation.state != OperationState::kRunning) continue;
    if (operation.type == OperationType::kRemoveShard) shards.insert(operation.shard);
    shards.insert(operation.removed_shards.begin(), operation.removed_shards.end());
  }
  return shards;
}

void SetRetired(MetadataTransaction& transaction, const ClusterView& view, const std::string& name,
                bool is_retired) {
  if (!view.nodes.contains(name)) return;
  Versioned<NodeRecord> node = view.nodes.at(name);
  if (std::exchange(node.record.is_retired, is_retired) != is_retired) {
    AddSwap(transaction, node.record, node.revision);
  }
}

bool IsShardSettled(const ClusterView& view, ShardId id) {
  if (!view.shards.contains(id) || !view.placements.contains(id)) return false;
  const ShardRecord& shard = view.shards.at(id).record;
  const std::vector<std::string>& nodes = view.placements.at(id).record.nodes;
  return shard.members.size() == nodes.size() &&
         std::ranges::all_of(nodes,
                             [&](const std::string& node) { return shard.HasVoterOn(node); });
}

bool HasShardConverged(const ClusterView& view, const OperationRecord& operation, ShardId id) {
  if (IsShardSettled(view, id)) return true;
  if (!view.shards.contains(id) || !view.placements.contains(id)) return false;
  bool has_unreachable_node = false;
  for (const std::string& node : view.placements.at(id).record.nodes) {
    if (IsNodeUnreachable(view, operation, node)) {
      has_unreachable_node = true;
    } else if (!view.shards.at(id).record.HasVoterOn(node)) {
      return false;
    }
  }
  return has_unreachable_node;
}

bool IsNodeFailing(const ClusterView& view, const std::string& name) {
  return view.HasNodeFlag(name, &NodeRecord::is_down) ||
         view.HasNodeFlag(name, &NodeRecord::is_disk_failed);
}

bool IsNodeUnreachable(const ClusterView& view, const OperationRecord& operation,
                       const std::string& name) {
  return IsNodeFailing(view, name) || std::ranges::count(operation.excluded_nodes, name) > 0;
}

bool IsNodeAvailable(const ClusterView& view, const std::string& name) {
  const auto node = view.nodes.find(name);
  return node != view.nodes.end() && !node->second.record.is_retired && !IsNodeFailing(view, name);
}

}  // namespace pinkv
