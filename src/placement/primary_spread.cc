#include "placement/primary_spread.h"

#include <map>
#include <set>
#include <string_view>

namespace pinkv {

std::optional<PlanStep> PlanPrimarySpread(const PlanInputs& inputs) {
  const ClusterView& view = inputs.view;
  std::map<std::string_view, size_t> primary_counts;
  std::set<std::string_view> busy_nodes;
  std::vector<const ShardRecord*> movable_shards;
  for (const auto& [id, entry] : view.shards) {
    const ShardRecord& shard = entry.record;
    const Member* primary = shard.FindMember(shard.primary);
    if (primary == nullptr || !view.placements.contains(id)) continue;
    ++primary_counts[primary->node];
    const auto& request = view.placements.at(id).record.primary_request;
    if (request && request->epoch == shard.epoch && shard.HasVoterOn(request->node)) {
      busy_nodes.insert({std::string_view(primary->node), std::string_view(request->node)});
    } else if (inputs.stable_shards.contains(id) && IsShardSettled(view, id)) {
      movable_shards.push_back(&shard);
    }
  }
  MetadataTransaction transaction;
  for (const ShardRecord* shard : movable_shards) {
    const std::string_view source = shard->FindMember(shard->primary)->node;
    std::string_view target = source;
    for (const Member& member : shard->members) {
      if (primary_counts[member.node] < primary_counts[target] &&
          IsNodeAvailable(view, member.node) &&
          !view.HasNodeFlag(member.node, &NodeRecord::is_disk_full)) {
        target = member.node;
      }
    }
    if (primary_counts[source] < primary_counts[target] + 2 || busy_nodes.contains(source) ||
        busy_nodes.contains(target)) {
      continue;
    }
    busy_nodes.insert({source, target});
    Versioned<PlacementRecord> placement = view.placements.at(shard->id);
    placement.record.primary_request = {std::string(target), shard->epoch};
    AddSwap(transaction, placement.record, placement.revision);
    if (transaction.writes.size() == MetadataTransaction::kMaxOperations) break;
  }
  if (transaction.writes.empty()) return std::nullopt;
  return PlanStep{fmt::format("spreads the primaries of {} shards", transaction.writes.size()),
                  transaction};
}

}  // namespace pinkv
