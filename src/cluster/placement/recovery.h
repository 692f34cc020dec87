// The decisions of `pinkv recover-shard`.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/placement/plan_step.h"

namespace pinkv {

struct RecoverySurvivor {
  CopyId copy;
  std::string node;
  bool is_open = true;  // Otherwise it becomes a member without ports. See FindUnopenedMember.
  OtherClosedCopies other_closed_copies = OtherClosedCopies::kNone;
};

// Makes `survivor` the only voter, so that it can seal alone, and replaces the members on
// `unreachable_nodes`. Acknowledged writes that its log lacks are lost.
Result<PlanStep> PlanShardRecovery(const ClusterView& view, ShardId id,
                                   const RecoverySurvivor& survivor,
                                   std::span<const std::string> unreachable_nodes);

// Lets the reachable members, which can seal, change the membership without a quorum of the others,
// and replaces `unreachable_nodes` in the placement. No write is lost.
Result<PlanStep> PlanQuorumWaiver(const ClusterView& view, ShardId id,
                                  const std::string& survivor_node,
                                  std::span<const std::string> unreachable_nodes);

// The migrations out of shard `id` whose target may have activated slots without publishing them.
std::vector<UncertainHandoff> FindUncertainHandoffs(const ClusterView& view, ShardId id);
// Whether `operation` is a migration whose target may own slots that the routes do not show.
bool MayHaveUnpublishedHandoff(const ClusterView& view, const OperationRecord& operation);

// The slots that a survivor with `held_slots` would drop because they are routed to another shard,
// although that shard may have lost them too. `serving_shards` have a serving primary.
SlotSet FindEndangeredSlots(const ClusterView& view, ShardId id,
                            const std::optional<SlotSet>& held_slots,
                            const std::set<ShardId>& serving_shards);

// The slots that migrations have moved to shard `id` and that `held_slots` lacks.
SlotSet FindMissedSlots(const ClusterView& view, ShardId id, const SlotSet& held_slots);

// Each recovery starts a new range of operation ids, because a command may still await an old one.
inline constexpr uint64_t kOperationIdGap = 1'000'000'000;
// Operations are not saved, so after `pinkv recover-etcd` any slot may have gone to any shard. No
// operation has the id of this handoff.
UncertainHandoff MakeHandoffToUnknownTarget(const ClusterRecord& cluster, ShardId source);

// Requires format level 5.
void AddAbandonedCopy(ShardRecord& shard, CopyId copy);

// For the record of an epoch that no election has begun, and that no log describes.
void ClearLoggedState(ShardRecord& shard);

}  // namespace pinkv
