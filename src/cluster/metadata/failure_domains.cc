#include "cluster/metadata/failure_domains.h"

#include <set>
#include <string_view>

namespace pinkv {

FailureDomainCounts CountFailureDomains(const ClusterView& view,
                                        std::span<const std::string> nodes) {
  std::set<std::string_view> hosts;
  std::set<std::string_view> zones;
  std::set<std::string_view> nodes_without_zone;
  for (const std::string& name : nodes) {
    const auto entry = view.nodes.find(name);
    if (entry == view.nodes.end()) continue;
    const NodeRecord& node = entry->second.record;
    hosts.insert(node.seed_endpoint.host);
    if (node.zone.empty()) {
      nodes_without_zone.insert(name);
    } else {
      zones.insert(node.zone);
    }
  }
  return {hosts.size(), zones.size() + nodes_without_zone.size()};
}

}  // namespace pinkv
