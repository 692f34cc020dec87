#include "cluster/placement/primary_history.h"

#include <set>

#include "cluster/placement/hot_shard_relief.h"

namespace pinkv {

void PrimaryHistory::Observe(const ClusterView& view, MonotonicTime now) {
  now_ = now;
  if (std::exchange(revision_, view.revision) == view.revision) return;
  std::map<std::string_view, Roles> roles;
  std::set<std::string_view> saturated_nodes;
  for (const auto& [id, shard] : view.shards) {
    Record(records_, id, shard.revision);
    Record(primaries_, id, shard.record.primary);
    for (const Member& member : shard.record.members) {
      if (member.is_voter) roles[member.node].emplace_back(id, member.copy == shard.record.primary);
      if (member.copy == shard.record.primary && IsShardSaturated(view, id)) {
        saturated_nodes.insert(member.node);
      }
    }
  }
  for (const auto& [id, placement] : view.placements) {
    // A shard that is idle at first has no measurement that would have to settle.
    loads_.try_emplace(id, Observation<uint64_t>{0, now - 24h});
    Record(loads_, id, placement.record.primary_load);
  }
  for (const auto& [name, node] : view.nodes) {
    Record(roles_, name, std::move(roles[name]));
    Record(flags_, name, node.record.is_overloaded);
    overloads_.Record(name, node.record.is_overloaded, now);
    starved_saturations_.Record(name, node.record.is_cpu_starved && saturated_nodes.contains(name),
                                now);
  }
}

void PrimaryHistory::FlagHistory::Record(const std::string& node, bool is_set, MonotonicTime now) {
  if (is_set) {
    clear_times_[node] = std::nullopt;
  } else if (const auto entry = clear_times_.find(node); entry != clear_times_.end()) {
    entry->second = entry->second.value_or(now);
  }
}

bool PrimaryHistory::FlagHistory::WasSetWithin(const std::string& node, MonotonicTime now,
                                               Duration duration) const {
  const auto entry = clear_times_.find(node);
  return entry != clear_times_.end() && now - entry->second.value_or(now) < duration;
}

}  // namespace pinkv
