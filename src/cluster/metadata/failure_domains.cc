#include "cluster/metadata/failure_domains.h"

#include <algorithm>

namespace pinkv {

std::string_view GetName(FailureDomain domain) {
  return domain == FailureDomain::kHost ? "host" : "zone";
}

std::string_view NodeLocation::GetDomainName(FailureDomain domain) const {
  if (domain == FailureDomain::kZone) return zone;
  return host_id.empty() ? address : host_id;
}

NodeLocation GetLocation(const ClusterView& view, const NodeRecord& node) {
  NodeLocation location{.node = node.name, .address = node.seed_endpoint.host, .zone = node.zone};
  if (view.IsFormatLevel5Enabled()) {
    location.host_id = node.host_id;
    location.boot_id = node.boot_id;
  }
  return location;
}

NodeLocation GetLocation(const ClusterView& view, const Member& member) {
  return GetLocation(view, member.node, member.host);
}

NodeLocation GetLocation(const ClusterView& view, const std::string& node,
                         std::string_view address) {
  const auto entry = view.nodes.find(node);
  NodeLocation location = entry == view.nodes.end() ? NodeLocation{.node = node}
                                                    : GetLocation(view, entry->second.record);
  location.address = address;
  return location;
}

std::vector<NodeLocation> ListLocations(const ClusterView& view,
                                        std::span<const std::string> nodes) {
  std::vector<NodeLocation> locations;
  for (const std::string& name : nodes) {
    const auto node = view.nodes.find(name);
    if (node != view.nodes.end()) locations.push_back(GetLocation(view, node->second.record));
  }
  return locations;
}

std::vector<NodeLocation> ListVoterLocations(const ClusterView& view, const ShardRecord& shard) {
  std::vector<NodeLocation> locations;
  for (const Member& member : shard.members) {
    if (!member.is_voter) continue;
    std::erase_if(locations, [&](const NodeLocation& older) { return older.node == member.node; });
    locations.push_back(GetLocation(view, member));
  }
  return locations;
}

bool ShareDomain(FailureDomain domain, const NodeLocation& left, const NodeLocation& right) {
  if (domain == FailureDomain::kZone) {
    return left.zone.empty() ? left.node == right.node : left.zone == right.zone;
  }
  if (!left.host_id.empty() && !right.host_id.empty()) return left.host_id == right.host_id;
  // The address also covers a node that has not started since a reboot.
  return left.address == right.address || (!left.boot_id.empty() && left.boot_id == right.boot_id);
}

bool ShareHost(const ClusterView& view, const Member& left, const Member& right) {
  return ShareDomain(FailureDomain::kHost, GetLocation(view, left), GetLocation(view, right));
}

size_t CountDomainPeers(FailureDomain domain, const NodeLocation& location,
                        std::span<const NodeLocation> others) {
  return std::ranges::count_if(
      others, [&](const NodeLocation& other) { return ShareDomain(domain, location, other); });
}

size_t CountDomains(FailureDomain domain, std::span<const NodeLocation> locations) {
  size_t domain_count = 0;
  for (size_t index = 0; index < locations.size(); ++index) {
    if (CountDomainPeers(domain, locations[index], locations.first(index)) == 0) ++domain_count;
  }
  return domain_count;
}

size_t CountHosts(const ClusterView& view, std::span<const std::string> nodes) {
  return CountDomains(FailureDomain::kHost, ListLocations(view, nodes));
}

}  // namespace pinkv
