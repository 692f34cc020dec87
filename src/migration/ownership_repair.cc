#include "migration/ownership_repair.h"

#include <algorithm>

#include "base/logging.h"
#include "migration/source_shard.h"
#include "replication/shard_metadata.h"

namespace pinkv {
namespace {

// The slots of `claim` that a shard other than `shard` claims in a later generation.
SlotSet FindSupersededSlots(const ClusterView& view, ShardId shard, const SlotClaim& claim) {
  SlotSet slots;
  for (const auto& [id, route] : view.routes) {
    for (const SlotClaim& other : route.record.claims) {
      if (id != shard && other.generation > claim.generation) {
        slots = slots | (other.slots & claim.slots);
      }
    }
  }
  return slots;
}

// A view with only the routes, as etcd holds them now. The barrier detects a deposed etcd leader.
Task<Result<ClusterView>> FetchRoutes(CopyContext& context) {
  CO_ASSIGN_OR_RETURN(const Revision revision, co_await context.metadata.Commit(MakeReadBarrier()));
  CO_ASSIGN_OR_RETURN(const MetadataSnapshot snapshot,
                      co_await context.metadata.List(std::string(kKeyPrefix<RoutingRecord>)));
  if (snapshot.revision < revision) {
    co_return MakeError(ErrorCode::kUnavailable, "etcd listed revision {} after revision {}",
                        snapshot.revision, revision);
  }
  ClusterView routes;
  routes.ApplyChanges(snapshot.entries);
  co_return routes;
}

std::vector<SlotClaim> GetPendingClaims(const OwnershipLog& log) {
  return log.pending().state.GetClaims(log.pending().owned_slots);
}

}  // namespace

bool IsHandoffConfirmed(const ClusterView& view, const Handoff& handoff) {
  return std::ranges::any_of(view.routes, [&](const auto& route) {
    return std::ranges::any_of(route.second.record.claims, [&](const SlotClaim& claim) {
      return claim.generation >= handoff.generation && !(claim.slots & handoff.slots).empty();
    });
  });
}

std::vector<SlotClaim> FindOrphanedClaims(const ClusterView& view, ShardId shard,
                                          const std::vector<SlotClaim>& claims) {
  std::vector<SlotClaim> orphans;
  if (!view.routes.contains(shard)) return orphans;
  SlotSet claimed_slots;
  for (const SlotClaim& claim : claims) claimed_slots = claimed_slots | claim.slots;
  for (SlotClaim claim : view.routes.at(shard).record.claims) {
    claim.slots = claim.slots - claimed_slots;
    if (!claim.slots.empty()) claim.slots = claim.slots - FindSupersededSlots(view, shard, claim);
    if (!claim.slots.empty()) orphans.push_back(std::move(claim));
  }
  return orphans;
}

void DropSupersededSlots(OwnershipLog& log) {
  CopyContext& context = log.context();
  SlotSet slots;
  for (const SlotClaim& claim : GetPendingClaims(log)) {
    slots = slots | FindSupersededSlots(*context.cluster.view(), context.shard, claim);
  }
  slots = slots & log.pending().owned_slots;
  if (!slots.empty() &&
      log.Append([&](Ownership& ownership) { return ownership.DropSlots(slots); })) {
    LogWarning("{}: drops slots {}, whose handoff its log lacks", context.GetName(),
               slots.ToString());
  }
}

Task<Status> AdoptOrphanedSlots(OwnershipLog& log) {
  CopyContext& context = log.context();
  const std::vector<SlotClaim> claims = GetPendingClaims(log);
  if (FindOrphanedClaims(*context.cluster.view(), context.shard, claims).empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto shard,
                      co_await FetchRecord<ShardRecord>(context.metadata, context.shard));
  // Otherwise the log is complete, and the routes are behind it.
  if (shard.record.recovery_epoch == Epoch{}) co_return {};
  CO_ASSIGN_OR_RETURN(const ClusterView routes, co_await FetchRoutes(context));
  for (const SlotClaim& claim : FindOrphanedClaims(routes, context.shard, claims)) {
    CO_RETURN_IF_ERROR(
        log.Append([&](Ownership& ownership) { return ownership.AdoptSlots(claim); }));
    LogWarning("{}: takes slots {}, whose activation its log lacks; their keys may be incomplete",
               context.GetName(), claim.slots.ToString());
  }
  co_return {};
}

// A target that has passed the slots on knows nothing of them either, but then a later generation
// was published before it answered.
Task<Status> RevertAbandonedHandoff(OwnershipLog& log, Handoff handoff) {
  CopyContext& context = log.context();
  if (GetShardRecord(*context.cluster.view(), handoff.target).recovery_epoch == Epoch{})
    co_return {};
  CO_ASSIGN_OR_RETURN(const ImportState state,
                      co_await SourceShard(context, handoff.target)
                          .CallPrimary<ImportState>(ImportStateRequest{handoff.id, handoff.slots}));
  if (state.is_known) co_return {};
  CO_ASSIGN_OR_RETURN(const ClusterView routes, co_await FetchRoutes(context));
  if (IsHandoffConfirmed(routes, handoff) ||
      log.pending().state.FindHandoff(handoff.id) == nullptr) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(
      log.Append([&](Ownership& ownership) { return ownership.RevertHandoff(handoff.id); }));
  LogWarning("{}: takes back slots {}, whose import the log of shard {} lacks", context.GetName(),
             handoff.slots.ToString(), handoff.target);
  co_return {};
}

}  // namespace pinkv
