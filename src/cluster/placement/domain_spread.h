// Whether the copies of a shard are on different hosts and in different zones, and which move would
// separate them. The planner and `pinkv status` share this rule, so a shard is unhealthy for a
// shared domain exactly while the planner has a move for it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/metadata/failure_domains.h"

namespace pinkv {

// False if the node is unavailable, is stopping or has little disk space or memory.
bool AcceptsOptionalCopy(const ClusterView& view, const std::string& node);

// Points into a ClusterView.
struct SharedDomain {
  std::string_view name;
  std::vector<std::string_view> nodes;  // At least two of the shard's voters are in the domain.
  // The voters of which one can move so that the shard gains such a domain and loses no host.
  std::vector<std::string_view> movable_nodes;

  bool IsAvoidable() const { return !movable_nodes.empty(); }
};

struct DomainSharingSummary {
  const ShardRecord* first_shard = nullptr;  // Null if no shard shares such a domain.
  std::string description;                   // The extent, and what ends it.
};

class DomainSpread {
 public:
  // `view` outlives this object.
  explicit DomainSpread(const ClusterView& view);

  // Nullopt if the voters span kCopiesPerShard such domains, or if each has one of its own.
  std::optional<SharedDomain> FindSharedDomain(const ShardRecord& shard,
                                               FailureDomain domain) const;
  // Empty for zones if no node is in a second zone.
  DomainSharingSummary Summarize(FailureDomain domain) const;

 private:
  bool CanSeparate(std::vector<NodeLocation> voters, size_t source_index,
                   FailureDomain domain) const;

  const ClusterView& view_;
  // Of the nodes that satisfy AcceptsOptionalCopy, enough to include a best target for any shard.
  std::vector<NodeLocation> receivers_;
};

// False if `target` shares a host with more of the other copies than `source` does, or, at equal
// counts, a zone. Both nodes are registered.
bool DoesMoveKeepSpread(const ClusterView& view, const PlacementRecord& placement,
                        const std::string& source, const std::string& target);

}  // namespace pinkv
