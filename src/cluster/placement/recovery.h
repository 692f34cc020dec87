// The decisions of `pinkv recover-shard` and `pinkv recover-etcd`.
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

// What the data directory of a stopped node holds.
struct NodeExport {
  enum class CopyState {
    kMayBeComplete,  // Also if its manifest is unreadable, or the export is from version 0.3.
    kUninitialized,  // It has never had a log.
    kSeeding
  };

  struct Copy {
    ShardId shard;
    CopyId id;
    uint16_t client_port = 0;
    uint16_t peer_port = 0;
    std::optional<Epoch> end_epoch{};  // Of its log, if that is readable.
    CopyState state = CopyState::kMayBeComplete;
  };

  std::string name;
  std::vector<Copy> copies;
  std::vector<MetadataEntry> records;  // Possibly stale.
  // The shards of its retained and damaged copies that may have a log. Version 0.3 exports none.
  std::optional<std::vector<ShardId>> retained_shards{};
};

// The records for an empty etcd, with the ClusterRecord last. Every copy on disk becomes a voter,
// so the first election hears from all of them and recovers the highest log, however stale the
// saved records are. Only a copy that an accepted loss has abandoned becomes a learner. A
// shard without a complete copy gets no voter, and bootstraps only if it has never served. Fails
// unless each node with a copy is in `exports` or in `missing_nodes`, and if the missing nodes
// could hold the only two copies of a write, unless `accepts_data_loss` is set. `recovery_id` is
// random and not 0. After a loss, `now` raises the epochs above those of the missing nodes.
Result<std::vector<MetadataTransaction::Write>> RebuildMetadata(
    std::vector<NodeExport> exports, std::span<const std::string> missing_nodes,
    bool accepts_data_loss = false, uint64_t recovery_id = 1, UnixMillis now = 0);

}  // namespace pinkv
