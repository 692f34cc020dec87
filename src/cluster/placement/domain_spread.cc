#include "cluster/placement/domain_spread.h"

#include <algorithm>
#include <map>
#include <utility>

#include "cluster/placement/plan_step.h"

namespace pinkv {
namespace {

using enum FailureDomain;

// A shard in a move has one voter more than kCopiesPerShard. So this many nodes of a host include
// one without a voter, and this many hosts of a zone include one without a voter.
constexpr size_t kReceiverSampleSize = kCopiesPerShard + 2;

}  // namespace

bool AcceptsOptionalCopy(const ClusterView& view, const std::string& node) {
  return IsNodeAvailable(view, node) && !view.HasNodeFlag(node, &NodeRecord::is_stopping) &&
         !view.HasNodeFlag(node, &NodeRecord::is_disk_low) &&
         !view.HasNodeFlag(node, &NodeRecord::is_memory_low);
}

// With two zones every shard shares one, and trying every node for each would stall the loop.
DomainSpread::DomainSpread(const ClusterView& view) : view_(view) {
  struct ZoneSample {
    std::vector<NodeLocation> nodes;
    size_t host_count = 0;
  };
  std::map<std::string_view, ZoneSample> samples;
  for (const auto& [name, node] : view.nodes) {
    ZoneSample& sample = samples[node.record.zone];
    if (sample.host_count == kReceiverSampleSize || !AcceptsOptionalCopy(view, name)) continue;
    const NodeLocation location = GetLocation(view, node.record);
    const size_t peer_count = CountDomainPeers(kHost, location, sample.nodes);
    if (peer_count >= kReceiverSampleSize) continue;
    if (peer_count == 0) ++sample.host_count;
    sample.nodes.push_back(location);
    receivers_.push_back(location);
  }
}

std::optional<SharedDomain> DomainSpread::FindSharedDomain(const ShardRecord& shard,
                                                           FailureDomain domain) const {
  const std::vector<NodeLocation> voters = ListVoterLocations(view_, shard);
  if (CountDomains(domain, voters) >= std::min(voters.size(), kCopiesPerShard)) return std::nullopt;
  const NodeLocation& first = *std::ranges::find_if(voters, [&](const NodeLocation& voter) {
    return CountDomainPeers(domain, voter, voters) > 1;
  });
  SharedDomain shared{.name = first.GetDomainName(domain)};
  for (size_t index = 0; index < voters.size(); ++index) {
    if (!ShareDomain(domain, first, voters[index])) continue;
    shared.nodes.push_back(voters[index].node);
    if (CanSeparate(voters, index, domain)) shared.movable_nodes.push_back(voters[index].node);
  }
  std::ranges::sort(shared.nodes);
  return shared;
}

bool DomainSpread::CanSeparate(std::vector<NodeLocation> voters, size_t source_index,
                               FailureDomain domain) const {
  const size_t domain_count = CountDomains(domain, voters);
  const size_t host_count = CountDomains(kHost, voters);
  const NodeLocation source = voters[source_index];
  return std::ranges::any_of(receivers_, [&](const NodeLocation& target) {
    voters[source_index] = source;
    if (CountDomainPeers(domain, target, voters) > 0 ||
        std::ranges::count(voters, target.node, &NodeLocation::node) > 0) {
      return false;
    }
    voters[source_index] = target;
    return CountDomains(domain, voters) > domain_count && CountDomains(kHost, voters) >= host_count;
  });
}

DomainSharingSummary DomainSpread::Summarize(FailureDomain domain) const {
  DomainSharingSummary summary;
  const auto is_in_first_zone = [&](const auto& entry) {
    return entry.second.record.zone == view_.nodes.begin()->second.record.zone;
  };
  if (domain == kZone && std::ranges::all_of(view_.nodes, is_in_first_zone)) return summary;
  const std::string_view preposition = domain == kHost ? "on" : "in";
  std::string example;
  size_t shard_count = 0;
  size_t avoidable_count = 0;
  for (const auto& [id, shard] : view_.shards) {
    const std::optional<SharedDomain> shared = FindSharedDomain(shard.record, domain);
    if (!shared) continue;
    if (shared->IsAvoidable()) ++avoidable_count;
    if (shard_count++ > 0) continue;
    summary.first_shard = &shard.record;
    example = fmt::format("shard {}: {} {} {}", id, fmt::join(shared->nodes, ", "), preposition,
                          shared->name);
  }
  if (shard_count == 0) return summary;
  const std::string remedy =
      avoidable_count == shard_count
          ? fmt::format("they are being moved to other {}s", GetName(domain))
          : fmt::format(
                "{0} cannot be spread, because the other {1}s have no running node with enough "
                "disk space and memory; add a node {2} another {1}",
                avoidable_count == 0 ? "they" : std::to_string(shard_count - avoidable_count),
                GetName(domain), preposition);
  summary.description =
      fmt::format("{} of {} shards have several copies {} one {} ({}); {}", shard_count,
                  view_.shards.size(), preposition, GetName(domain), example, remedy);
  return summary;
}

bool DoesMoveKeepSpread(const ClusterView& view, const PlacementRecord& placement,
                        const std::string& source, const std::string& target) {
  std::vector<NodeLocation> peers = ListLocations(view, placement.nodes);
  std::erase_if(peers, [&](const NodeLocation& peer) { return peer.node == source; });
  const auto count_peers = [&](const std::string& node) {
    const NodeLocation location = GetLocation(view, view.nodes.at(node).record);
    return std::pair(CountDomainPeers(kHost, location, peers),
                     CountDomainPeers(kZone, location, peers));
  };
  return count_peers(target) <= count_peers(source);
}

}  // namespace pinkv
