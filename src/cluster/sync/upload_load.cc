#include "cluster/sync/upload_load.h"

#include <algorithm>
#include <set>

#include "cluster/membership/membership_policy.h"
#include "cluster/membership/seal_rule.h"

namespace pinkv {
namespace {

// A lost or dead voter may stay in the record until its replacement has synced.
std::vector<Member> ListWorkingVoters(const ClusterView& view, const ShardRecord& record) {
  std::vector<Member> voters = record.members;
  std::erase_if(voters, [&](const Member& member) {
    return !member.is_voter || IsSuperseded(record, member) ||
           view.HasNodeFlag(member.node, &NodeRecord::is_down);
  });
  return voters;
}

bool HasReceiver(const ClusterView& view, const ShardRecord& record,
                 const PlacementRecord& placement) {
  return std::ranges::any_of(placement.nodes, [&](const std::string& node) {
    return !IsCurrentVoterOn(record, node) && !view.HasNodeFlag(node, &NodeRecord::is_down);
  });
}

}  // namespace

bool NeedsRepair(const ClusterView& view, const ShardRecord& record,
                 const PlacementRecord& placement, CopyId receiver) {
  const std::vector<Member> voters = ListWorkingVoters(view, record);
  return voters.size() - std::ranges::count(voters, receiver, &Member::copy) <
         placement.nodes.size();
}

UploadCounts CountOtherUploads(const ClusterView& view, ShardId shard) {
  UploadCounts counts;
  std::set<ShardId> syncing_shards;
  for (const auto& [id, versioned] : view.operations) {
    const OperationRecord& operation = versioned.record;
    const bool is_sync = operation.type == OperationType::kSync;
    if (operation.IsFinished() || operation.source_node.empty() || operation.shard == shard ||
        (!is_sync && operation.type != OperationType::kMigration)) {
      continue;
    }
    ++counts.by_node[operation.source_node];
    if (is_sync) syncing_shards.insert(operation.shard);
  }
  for (const auto& [id, versioned] : view.shards) {
    if (id >= shard) break;
    if (syncing_shards.contains(id) || !view.placements.contains(id)) continue;
    const ShardRecord& record = versioned.record;
    const PlacementRecord& placement = view.placements.at(id).record;
    if (!HasReceiver(view, record, placement) || !NeedsRepair(view, record, placement)) continue;
    const std::vector<Member> voters = ListWorkingVoters(view, record);
    const auto source = std::ranges::min_element(voters, {}, [&](const Member& member) {
      return RankSyncSource(view, record, placement, counts, member);
    });
    if (source != voters.end()) ++counts.by_node[source->node];
  }
  return counts;
}

// A shared link halves the rate, whereas a machine that is starved of CPU can still fill one.
// A replica that stays has to produce newer files anyway, and a replaced one then need not.
SourceRank RankSyncSource(const ClusterView& view, const ShardRecord& record,
                          const PlacementRecord& placement, const UploadCounts& upload_counts,
                          const Member& member) {
  return {view.HasNodeFlag(member.node, &NodeRecord::is_down),
          upload_counts.GetCount(member.node),
          view.HasNodeFlag(member.node, &NodeRecord::is_cpu_starved),
          member.copy == record.primary,
          !IsPlaced(placement, member.node),
          member.copy};
}

std::vector<Member> ListRelayChain(const ShardRecord& record, CopyId primary,
                                   const UploadCounts& upload_counts) {
  std::vector<Member> members = record.members;
  std::erase_if(members, [&](const Member& member) { return member.copy == primary; });
  std::ranges::sort(members, {}, [&](const Member& member) {
    return std::tuple(!member.is_voter, upload_counts.GetCount(member.node),
                      record.FindMember(member.copy) - record.members.data());
  });
  return members;
}

}  // namespace pinkv
