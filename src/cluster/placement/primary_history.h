// How long the facts that balancing depends on have held, by one planner's own clock.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

class PrimaryHistory {
 public:
  // `now` never decreases. What the first view shows counts as having just changed.
  void Observe(const ClusterView& view, MonotonicTime now);

  // Each is the time from the last change until the last Observe, or 0 for an unknown argument.
  Duration GetRecordAge(ShardId shard) const { return GetAge(records_, shard); }
  Duration GetPrimaryAge(ShardId shard) const { return GetAge(primaries_, shard); }
  Duration GetLoadAge(ShardId shard) const { return GetAge(loads_, shard); }
  // Of the set of the node's voters, and of which of them are primaries.
  Duration GetRolesAge(const std::string& node) const { return GetAge(roles_, node); }
  Duration GetOverloadFlagAge(const std::string& node) const { return GetAge(flags_, node); }
  // Whether a view of the last `duration` had the node's flag set.
  bool WasOverloadedWithin(const std::string& node, Duration duration) const {
    return overloads_.WasSetWithin(node, now_, duration);
  }
  // Whether one showed it starved of CPU, and with a saturated primary.
  bool HasFallenBehindWithin(const std::string& node, Duration duration) const {
    return starved_saturations_.WasSetWithin(node, now_, duration);
  }

 private:
  template <typename Value>
  struct Observation {
    Value value;
    MonotonicTime change_time;
  };

  class FlagHistory {
   public:
    void Record(const std::string& node, bool is_set, MonotonicTime now);
    bool WasSetWithin(const std::string& node, MonotonicTime now, Duration duration) const;

   private:
    // Has the nodes whose flag was ever set, and nullopt while it is.
    std::map<std::string, std::optional<MonotonicTime>> clear_times_;
  };

  template <typename Key, typename Value>
  void Record(std::map<Key, Observation<Value>>& observations, const Key& key, Value value) {
    const auto [entry, is_new] = observations.try_emplace(key);
    if (is_new || entry->second.value != value) entry->second = {std::move(value), now_};
  }
  Duration GetAge(const auto& observations, const auto& key) const {
    const auto entry = observations.find(key);
    return entry == observations.end() ? Duration{} : now_ - entry->second.change_time;
  }

  using Roles = std::vector<std::pair<ShardId, bool>>;  // True for a primary.

  MonotonicTime now_;
  Revision revision_ = -1;
  std::map<ShardId, Observation<Revision>> records_;
  std::map<ShardId, Observation<CopyId>> primaries_;
  std::map<ShardId, Observation<uint64_t>> loads_;
  std::map<std::string, Observation<Roles>> roles_;
  std::map<std::string, Observation<bool>> flags_;
  FlagHistory overloads_;
  FlagHistory starved_saturations_;
};

}  // namespace pinkv
