#include "cluster/sync/sync_sources.h"

#include <algorithm>
#include <tuple>

#include "cluster/membership/membership_policy.h"
#include "cluster/membership/seal_rule.h"

namespace pinkv {

// A lost or dead voter may stay in the record until this sync has ended, so it does not count.
WorkClass ChooseSyncWorkClass(const CopyContext& context, const ShardMetadata& metadata) {
  const ShardRecord& record = metadata.record();
  const size_t voter_count = std::ranges::count_if(record.members, [&](const Member& member) {
    return member.is_voter && member.copy != context.self.copy && !IsSuperseded(record, member) &&
           !context.cluster.view()->HasNodeFlag(member.node, &NodeRecord::is_down);
  });
  return voter_count < metadata.placement().nodes.size() ? WorkClass::kRepair
                                                         : WorkClass::kRebalance;
}

bool IsEligibleSource(const ShardRecord& record, CopyId copy) {
  const Member* member = record.FindMember(copy);
  return member != nullptr && (member->is_voter || copy == record.reserved_by);
}

// Prefers a replica that stays, because it has to produce newer files anyway and a replaced one
// then need not. The primary comes last, apart from a machine that is starved of CPU.
std::vector<Member> ListSyncSources(const CopyContext& context, const ShardMetadata& metadata) {
  const ShardRecord& record = metadata.record();
  std::vector<Member> sources = record.members;
  std::erase_if(sources, [&](const Member& member) {
    return member.copy == context.self.copy || IsSuperseded(record, member);
  });
  std::ranges::sort(sources, {}, [&](const Member& member) {
    return std::tuple(context.cluster.view()->HasNodeFlag(member.node, &NodeRecord::is_cpu_starved),
                      member.copy == record.primary, !IsPlaced(metadata.placement(), member.node),
                      member.copy);
  });
  return sources;
}

// A planned move takes one group at a time, so that another replica commits at full speed.
SyncView BuildSyncView(const CopyContext& context, const ShardMetadata& metadata) {
  const bool is_repair = ChooseSyncWorkClass(context, metadata) == WorkClass::kRepair;
  SyncView view{.now = context.runtime.Now(),
                .missing_slots = context.store.missing_slots(),
                .cursor = context.store.GetApplyCursor(),
                .commit_address = context.store.commit_address(),
                .max_download_count = is_repair ? 2U : 1U,
                .is_repair = is_repair};
  const ClusterView& cluster = *context.cluster.view();
  for (const Member& member : ListSyncSources(context, metadata)) {
    view.sources.push_back({member.copy, IsEligibleSource(metadata.record(), member.copy),
                            !cluster.HasNodeFlag(member.node, &NodeRecord::is_retired) &&
                                !cluster.HasNodeFlag(member.node, &NodeRecord::is_lost)});
  }
  return view;
}

}  // namespace pinkv
