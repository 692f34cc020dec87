#include "cluster/placement/host_spread.h"

#include <algorithm>
#include <map>
#include <utility>

#include "cluster/placement/plan_step.h"

namespace pinkv {
namespace {

// The nodes of `placement`, other than `ignored`, that share the host of `name`, and its zone.
std::pair<size_t, size_t> CountDomainPeers(const ClusterView& view,
                                           const PlacementRecord& placement,
                                           const std::string& name, const std::string& ignored) {
  const NodeRecord& node = view.nodes.at(name).record;
  size_t host_peer_count = 0;
  size_t zone_peer_count = 0;
  for (const std::string& peer_name : placement.nodes) {
    if (peer_name == ignored || !view.nodes.contains(peer_name)) continue;
    const NodeRecord& peer = view.nodes.at(peer_name).record;
    if (peer.seed_endpoint.host == node.seed_endpoint.host) ++host_peer_count;
    if (!node.zone.empty() && peer.zone == node.zone) ++zone_peer_count;
  }
  return {host_peer_count, zone_peer_count};
}

}  // namespace

bool AcceptsOptionalCopy(const ClusterView& view, const std::string& node) {
  return IsNodeAvailable(view, node) && !view.HasNodeFlag(node, &NodeRecord::is_stopping) &&
         !view.HasNodeFlag(node, &NodeRecord::is_disk_low);
}

HostSet ListReceivingHosts(const ClusterView& view) {
  HostSet hosts;
  for (const auto& [name, node] : view.nodes) {
    if (AcceptsOptionalCopy(view, name)) hosts.insert(node.record.seed_endpoint.host);
  }
  return hosts;
}

std::optional<SharedHost> FindSharedHost(const ShardRecord& shard, const HostSet& receiving_hosts) {
  // A wiped node can have two voters for a moment, so nodes are counted and not copies.
  std::map<std::string_view, std::set<std::string>> nodes_by_host;
  for (const Member& member : shard.members) {
    if (member.is_voter) nodes_by_host[member.host].insert(member.node);
  }
  if (nodes_by_host.size() >= kCopiesPerShard) return std::nullopt;
  const auto is_unused = [&](std::string_view host) { return !nodes_by_host.contains(host); };
  for (const auto& [host, nodes] : nodes_by_host) {
    if (nodes.size() < 2) continue;
    return SharedHost{
        host, {nodes.begin(), nodes.end()}, std::ranges::any_of(receiving_hosts, is_unused)};
  }
  return std::nullopt;
}

bool DoesMoveKeepSpread(const ClusterView& view, const PlacementRecord& placement,
                        const std::string& source, const std::string& target) {
  return CountDomainPeers(view, placement, target, source) <=
         CountDomainPeers(view, placement, source, source);
}

HostSharingSummary SummarizeHostSharing(const ClusterView& view) {
  const HostSet receiving_hosts = ListReceivingHosts(view);
  HostSharingSummary summary;
  std::string example;
  size_t shard_count = 0;
  size_t avoidable_count = 0;
  for (const auto& [id, shard] : view.shards) {
    const std::optional<SharedHost> shared = FindSharedHost(shard.record, receiving_hosts);
    if (!shared) continue;
    if (shared->is_avoidable) ++avoidable_count;
    if (shard_count++ > 0) continue;
    summary.first_shard = &shard.record;
    example = fmt::format("shard {}: {} on {}", id, fmt::join(shared->nodes, ", "), shared->host);
  }
  if (shard_count == 0) return summary;
  const std::string remedy =
      avoidable_count == shard_count
          ? "they are being moved to other hosts"
          : fmt::format(
                "{} cannot be spread, because the other hosts have no running node with "
                "enough disk space; add a node on another host",
                avoidable_count == 0 ? "they" : std::to_string(shard_count - avoidable_count));
  summary.description = fmt::format("{} of {} shards have several copies on one host ({}); {}",
                                    shard_count, view.shards.size(), example, remedy);
  return summary;
}

}  // namespace pinkv
