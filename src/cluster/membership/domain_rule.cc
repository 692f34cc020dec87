#include "cluster/membership/domain_rule.h"

#include <algorithm>

#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

size_t CountVoterHosts(const ClusterView& view, const ShardRecord& record) {
  return CountDomains(FailureDomain::kHost, ListVoterLocations(view, record));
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

std::set<CopyId> GetRemoteVoters(const ClusterView& view, const ShardRecord& record,
                                 const Member& self, FailureDomain domain) {
  const NodeLocation location = GetLocation(view, self);
  std::set<CopyId> voters;
  for (const Member& member : record.members) {
    if (member.is_voter && !ShareDomain(domain, location, GetLocation(view, member))) {
      voters.insert(member.copy);
    }
  }
  return voters;
}

bool IsVoterKeepingUp(const ReplicaProgress& progress) {
  return !progress.has_disconnected && !progress.is_paused && progress.lag < kRemoteDemotionLag;
}

std::set<CopyId> FindAwaitedRemoteVoters(const ClusterView& view, const ShardRecord& activated,
                                         const std::set<CopyId>& holders, FailureDomain domain) {
  std::set<CopyId> voters =
      GetRemoteVoters(view, activated, *activated.FindMember(activated.primary), domain);
  if (std::ranges::any_of(voters, [&](CopyId copy) { return holders.contains(copy); })) return {};
  return voters;
}

bool ReducesVotersToOneHost(const ClusterView& view, const PlacementRecord& placement,
                            const ShardRecord& current, const ShardRecord& next) {
  const bool commits_on_one_host = CountVoterHosts(view, current) == 1 &&
                                   std::ranges::count_if(current.members, &Member::is_voter) > 1;
  return !commits_on_one_host && CountVoterHosts(view, next) == 1 &&
         CountHosts(view, ListAwaitedNodes(view, placement, current)) > 1;
}

}  // namespace pinkv
