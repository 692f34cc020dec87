// Whether the copies of a shard are on different hosts. A host is a node's advertised address, and
// is one failure domain.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

// Host names that point into a ClusterView.
using HostSet = std::set<std::string_view>;

// False if the node is unavailable, is stopping or has little disk space.
bool AcceptsOptionalCopy(const ClusterView& view, const std::string& node);

// The hosts of the nodes that satisfy AcceptsOptionalCopy.
HostSet ListReceivingHosts(const ClusterView& view);

struct SharedHost {
  std::string_view host;
  std::vector<std::string> nodes;  // At least two of the shard's voters are on `host`.
  bool is_avoidable = false;       // One of the receiving hosts has no voter of the shard.
};

// Nullopt if the voters span kCopiesPerShard hosts, or if each has a host of its own.
std::optional<SharedHost> FindSharedHost(const ShardRecord& shard, const HostSet& receiving_hosts);

// False if `target` shares a host with more of the other copies than `source` does, or, at equal
// counts, a zone. Both nodes are registered.
bool DoesMoveKeepSpread(const ClusterView& view, const PlacementRecord& placement,
                        const std::string& source, const std::string& target);

struct HostSharingSummary {
  const ShardRecord* first_shard = nullptr;  // Null if no shard has a shared host.
  std::string description;                   // The extent, and what ends it.
};

HostSharingSummary SummarizeHostSharing(const ClusterView& view);

}  // namespace pinkv
