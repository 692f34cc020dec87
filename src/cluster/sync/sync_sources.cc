#include "cluster/sync/sync_sources.h"

#include <algorithm>

#include "cluster/membership/seal_rule.h"
#include "cluster/sync/upload_load.h"

namespace pinkv {

WorkClass ChooseSyncWorkClass(const CopyContext& context, const ShardMetadata& metadata) {
  return NeedsRepair(*context.cluster.view(), metadata.record(), metadata.placement(),
                     context.self.copy)
             ? WorkClass::kRepair
             : WorkClass::kRebalance;
}

bool IsEligibleSource(const ShardRecord& record, CopyId copy) {
  const Member* member = record.FindMember(copy);
  return member != nullptr && (member->is_voter || copy == record.reserved_by);
}

// Only a repair takes the primary to avoid a busy replica: its commits wait for both links anyway.
std::vector<Member> ListSyncSources(const CopyContext& context, const ShardMetadata& metadata) {
  const ShardRecord& record = metadata.record();
  std::vector<Member> sources = record.members;
  std::erase_if(sources, [&](const Member& member) {
    return member.copy == context.self.copy || IsSuperseded(record, member);
  });
  const ClusterView& view = *context.cluster.view();
  const UploadCounts upload_counts = ChooseSyncWorkClass(context, metadata) == WorkClass::kRepair
                                         ? CountOtherUploads(view, context.shard)
                                         : UploadCounts{};
  std::ranges::sort(sources, {}, [&](const Member& member) {
    return RankSyncSource(view, record, metadata.placement(), upload_counts, member);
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
