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

bool IsNodeFailing(const ClusterView& view, const std::string& name) {
  return view.HasNodeFlag(name, &NodeRecord::is_down) ||
         view.HasNodeFlag(name, &NodeRecord::is_disk_failed);
}

bool IsNodeAvailable(const ClusterView& view, const std::string& name) {
  const auto node = view.nodes.find(name);
  return node != view.nodes.end() && !node->second.record.is_retired && !IsNodeFailing(view, name);
}

}  // namespace pinkv
