#include "cluster/placement/primary_history.h"

namespace pinkv {

void PrimaryHistory::Observe(const ClusterView& view, MonotonicTime now) {
  now_ = now;
  if (std::exchange(revision_, view.revision) == view.revision) return;
  std::map<std::string_view, Roles> roles;
  for (const auto& [id, shard] : view.shards) {
    Record(records_, id, shard.revision);
    Record(primaries_, id, shard.record.primary);
    for (const Member& member : shard.record.members) {
      if (member.is_voter) roles[member.node].emplace_back(id, member.copy == shard.record.primary);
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
    if (node.record.is_overloaded) ever_overloaded_nodes_.insert(name);
  }
}

bool PrimaryHistory::WasOverloadedWithin(const std::string& node, Duration duration) const {
  return ever_overloaded_nodes_.contains(node) &&
         (flags_.at(node).value || GetOverloadFlagAge(node) < duration);
}

}  // namespace pinkv
