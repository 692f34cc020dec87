// The hosts and zones of nodes. ShareDomain is the only definition of which nodes fail together.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

enum class FailureDomain { kHost, kZone };
// In the order in which copies are separated.
inline constexpr std::array kFailureDomains = {FailureDomain::kHost, FailureDomain::kZone};

std::string_view GetName(FailureDomain domain);

// Points into the records from which it was made.
struct NodeLocation {
  std::string_view node;
  std::string_view address;
  std::string_view zone;
  std::string_view host_id;
  std::string_view boot_id;

  // For messages.
  std::string_view GetDomainName(FailureDomain domain) const;
};

// Omits the host id and the boot id until format level 5: a node of version 0.4 has neither, so it
// would pass for another host, whose acknowledgement every commit of its neighbours needs.
NodeLocation GetLocation(const ClusterView& view, const NodeRecord& node);
// Has the address of `member`, which is the one that its peers use, even if `view` has another.
NodeLocation GetLocation(const ClusterView& view, const Member& member);
NodeLocation GetLocation(const ClusterView& view, const std::string& node,
                         std::string_view address);
// Omits the names that are not registered in `view`.
std::vector<NodeLocation> ListLocations(const ClusterView& view,
                                        std::span<const std::string> nodes);
// One for each node that has a voter. A wiped node can have two voters for a moment.
std::vector<NodeLocation> ListVoterLocations(const ClusterView& view, const ShardRecord& shard);

// Two nodes that both have a host id share a host if those are equal. Any others do if they have
// the same address or boot id. A node without a zone is in a zone of its own.
bool ShareDomain(FailureDomain domain, const NodeLocation& left, const NodeLocation& right);
bool ShareHost(const ClusterView& view, const Member& left, const Member& right);

// How many of `others` share `domain` with `location`.
size_t CountDomainPeers(FailureDomain domain, const NodeLocation& location,
                        std::span<const NodeLocation> others);
// How many hosts or zones `locations` span.
size_t CountDomains(FailureDomain domain, std::span<const NodeLocation> locations);
size_t CountHosts(const ClusterView& view, std::span<const std::string> nodes);

}  // namespace pinkv
