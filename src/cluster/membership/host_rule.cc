#include "cluster/membership/host_rule.h"

#include <algorithm>

#include "cluster/metadata/failure_domains.h"

namespace pinkv {
namespace {

size_t CountVoterHosts(const ShardRecord& record) {
  std::set<std::string_view> hosts;
  for (const Member& member : record.members) {
    if (member.is_voter) hosts.insert(member.host);
  }
  return hosts.size();
}

// A recovery leaves an absent node in the placement if there is no spare one.
std::vector<std::string> ListAwaitedNodes(const ClusterView& view, const PlacementRecord& placement,
                                          const ShardRecord& record) {
  std::vector<std::string> nodes = placement.nodes;
  const auto recovery = view.recoveries.find(record.id);
  if (recovery != view.recoveries.end() &&
      (record.epoch == record.recovery_epoch || record.epoch == record.rebuilt_epoch)) {
    for (const std::string& node : recovery->second.record.absent_nodes) std::erase(nodes, node);
  }
  return nodes;
}

}  // namespace

std::set<CopyId> GetRemoteVoters(const ShardRecord& record, std::string_view host) {
  std::set<CopyId> voters;
  for (const Member& member : record.members) {
    if (member.is_voter && member.host != host) voters.insert(member.copy);
  }
  return voters;
}

std::set<CopyId> FindAwaitedRemoteVoters(const ShardRecord& activated,
                                         const std::set<CopyId>& holders) {
  std::set<CopyId> voters =
      GetRemoteVoters(activated, activated.FindMember(activated.primary)->host);
  if (std::ranges::any_of(voters, [&](CopyId copy) { return holders.contains(copy); })) return {};
  return voters;
}

bool ReducesVotersToOneHost(const ClusterView& view, const PlacementRecord& placement,
                            const ShardRecord& current, const ShardRecord& next) {
  const bool commits_on_one_host = CountVoterHosts(current) == 1 &&
                                   std::ranges::count_if(current.members, &Member::is_voter) > 1;
  return !commits_on_one_host && CountVoterHosts(next) == 1 &&
         CountFailureDomains(view, ListAwaitedNodes(view, placement, current)).host_count > 1;
}

}  // namespace pinkv
