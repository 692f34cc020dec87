#include "cluster/migration/ownership_repair.h"

#include <algorithm>

#include "base/logging.h"
#include "cluster/membership/shard_metadata.h"
#include "cluster/migration/source_shard.h"

namespace pinkv {
namespace {

// The slots of `claim` that a shard other than `shard` has in a later generation in `claim_list`.
SlotSet FindSupersededSlots(
    const ClusterView& view, ShardId shard, const SlotClaim& claim,
    std::vector<SlotClaim> RoutingRecord::* claim_list = &RoutingRecord::claims) {
  SlotSet slots;
  for (const auto& [id, route] : view.routes) {
    for (const SlotClaim& other : route.record.*claim_list) {
      if (id != shard && other.generation > claim.generation) {
        slots = slots | (other.slots & claim.slots);
      }
    }
  }
  return slots;
}

// The parts of `candidates` that are neither in `claims` nor superseded.
std::vector<SlotClaim> SelectOrphans(const ClusterView& view, ShardId shard,
                                     std::vector<SlotClaim> candidates,
                                     const std::vector<SlotClaim>& claims) {
  SlotSet claimed_slots;
  for (const SlotClaim& claim : claims) claimed_slots = claimed_slots | claim.slots;
  for (SlotClaim& claim : candidates) {
    claim.slots = claim.slots - claimed_slots;
    if (claim.slots.empty()) continue;
    claim.slots = claim.slots - FindSupersededSlots(view, shard, claim) -
                  FindSupersededSlots(view, shard, claim, &RoutingRecord::saved_claims);
  }
  std::erase_if(candidates, [](const SlotClaim& claim) { return claim.slots.empty(); });
  return candidates;
}

std::vector<SlotClaim> GetPendingClaims(const OwnershipLog& log) {
  return log.pending().state.GetClaims(log.pending().owned_slots);
}

Status AdoptClaims(OwnershipLog& log, const std::vector<SlotClaim>& claims) {
  for (const SlotClaim& claim : claims) {
    if (!log.context().cluster.view()->IsFormatLevel5Enabled()) {
      return MakeError(ErrorCode::kUnavailable, "marking slots {} as lost requires format level 5",
                       claim.slots.ToString());
    }
    RETURN_IF_ERROR(log.Append([&](Ownership& ownership) { return ownership.AdoptSlots(claim); }));
    LogWarning("{}: takes slots {} as lost ones, because its log lacks their activation",
               log.context().GetName(), claim.slots.ToString());
  }
  return {};
}

// A saved claim may have been passed on, which only the new owner's published route shows. A source
// claims its slots until the target does, so the published routes together have no other gap.
Task<Status> AdoptSavedClaims(OwnershipLog& log) {
  CopyContext& context = log.context();
  const std::vector<SlotClaim> claims = GetPendingClaims(log);
  const auto orphans = FindOrphanedSavedClaims(*context.cluster.view(), context.shard, claims);
  if (orphans.empty()) co_return {};
  if (!AreAllRoutesPublished(*context.cluster.view())) {
    // The source has forgotten a finished handoff, so asking it would abort that import.
    const auto& incoming = log.pending().state.incoming;
    if (!incoming || std::ranges::all_of(orphans, [&](const SlotClaim& claim) {
          return (claim.slots & incoming->slots).empty();
        })) {
      co_return {};
    }
  } else {
    CO_ASSIGN_OR_RETURN(const ClusterView routes, co_await FetchRoutes(context));
    if (AreAllRoutesPublished(routes)) {
      co_return AdoptClaims(log, FindOrphanedSavedClaims(routes, context.shard, claims));
    }
  }
  co_return MakeError(ErrorCode::kUnavailable, "not every shard has published its slots yet");
}

}  // namespace

bool AreAllRoutesPublished(const ClusterView& view) {
  return std::ranges::all_of(view.routes,
                             [](const auto& route) { return route.second.record.IsPublished(); });
}

bool IsHandoffConfirmed(const ClusterView& view, const Handoff& handoff) {
  return std::ranges::any_of(view.routes, [&](const auto& route) {
    return std::ranges::any_of(route.second.record.claims, [&](const SlotClaim& claim) {
      return claim.generation >= handoff.generation && !(claim.slots & handoff.slots).empty();
    });
  });
}

std::vector<HandoffPosition> ListUnpublishedHandoffs(const ClusterView& view,
                                                     const StoreView& store) {
  const std::string* encoded = store.properties().Find(ShardPropertyKind::kHandoffPositions);
  if (encoded == nullptr) return {};
  std::vector positions =
      Decode<std::vector<HandoffPosition>>(*encoded).value_or(std::vector<HandoffPosition>());
  std::erase_if(positions, [&](const HandoffPosition& position) {
    const auto route = view.routes.find(position.source);
    return route == view.routes.end() || route->second.record.address >= position.address ||
           GetShardRecord(view, position.source).recovery_epoch >= position.epoch;
  });
  return positions;
}

PropertyUpdate AddHandoffPosition(const ClusterView& view, const StoreView& store,
                                  HandoffPosition position) {
  std::vector<HandoffPosition> positions = ListUnpublishedHandoffs(view, store);
  positions.push_back(position);
  return {{.kind = ShardPropertyKind::kHandoffPositions}, Encode(positions)};
}

std::vector<SlotClaim> FindOrphanedClaims(const ClusterView& view, ShardId shard,
                                          const std::vector<SlotClaim>& claims) {
  if (!view.routes.contains(shard)) return {};
  return SelectOrphans(view, shard, view.routes.at(shard).record.claims, claims);
}

std::vector<SlotClaim> FindOrphanedSavedClaims(const ClusterView& view, ShardId shard,
                                               const std::vector<SlotClaim>& claims) {
  if (!view.routes.contains(shard)) return {};
  std::vector<SlotClaim> candidates = view.routes.at(shard).record.saved_claims;
  // A claim of any generation comes with data, which is better than an empty slot.
  for (SlotClaim& candidate : candidates) {
    for (const auto& [id, route] : view.routes) {
      for (const SlotClaim& other : route.record.claims) {
        candidate.slots = candidate.slots - other.slots;
      }
    }
  }
  return SelectOrphans(view, shard, std::move(candidates), claims);
}

// The barrier detects a deposed etcd leader.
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

SlotSet FindSupersededSlots(const OwnershipLog& log, const ClusterView& view) {
  SlotSet slots;
  for (const SlotClaim& claim : GetPendingClaims(log)) {
    slots = slots | FindSupersededSlots(view, log.context().shard, claim);
  }
  return slots;
}

void DropSupersededSlots(OwnershipLog& log) {
  CopyContext& context = log.context();
  const SlotSet slots =
      FindSupersededSlots(log, *context.cluster.view()) & log.pending().owned_slots;
  if (!slots.empty() &&
      log.Append([&](Ownership& ownership) { return ownership.DropSlots(slots); })) {
    LogWarning("{}: drops slots {}, whose handoff its log lacks", context.GetName(),
               slots.ToString());
  }
}

void HandOffToSavedOwners(OwnershipLog& log) {
  CopyContext& context = log.context();
  const ClusterView& view = *context.cluster.view();
  for (const auto& [target, route] : view.routes) {
    if (target == context.shard) continue;
    for (const SlotClaim& saved : SelectOrphans(view, target, route.record.saved_claims, {})) {
      for (const SlotClaim& own : GetPendingClaims(log)) {
        const SlotSet slots = own.slots & saved.slots & log.pending().owned_slots;
        if (own.generation >= saved.generation || slots.empty()) continue;
        const ImportId id{context.runtime.GetRandom()};
        if (log.Append(
                [&](Ownership& ownership) { return ownership.HandOff(id, target, slots); })) {
          LogWarning("{}: stops serving slots {}, whose handoff to shard {} its log lacks",
                     context.GetName(), slots.ToString(), target);
        }
      }
    }
  }
}

SlotSet FindUnadoptedSlots(const CopyContext& context, const MigrationState& state) {
  const ClusterView& view = *context.cluster.view();
  if (GetShardRecord(view, context.shard).recovery_epoch == Epoch{}) return {};
  const std::vector<SlotClaim> claims = state.GetClaims(context.store.owned_slots());
  SlotSet slots;
  for (const auto find_orphans : {FindOrphanedClaims, FindOrphanedSavedClaims}) {
    for (const SlotClaim& claim : find_orphans(view, context.shard, claims))
      slots = slots | claim.slots;
  }
  return slots;
}

Task<Status> AdoptOrphanedSlots(OwnershipLog& log) {
  CO_RETURN_IF_ERROR(co_await AdoptSavedClaims(log));
  CopyContext& context = log.context();
  const std::vector<SlotClaim> claims = GetPendingClaims(log);
  if (FindOrphanedClaims(*context.cluster.view(), context.shard, claims).empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto shard,
                      co_await FetchRecord<ShardRecord>(context.metadata, context.shard));
  // Otherwise the log is complete, and the routes are behind it.
  if (shard.record.recovery_epoch == Epoch{} &&
      GetShardRecord(*context.cluster.view(), context.shard).recovery_epoch == Epoch{}) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const ClusterView routes, co_await FetchRoutes(context));
  co_return AdoptClaims(log, FindOrphanedClaims(routes, context.shard, claims));
}

// A target that has passed the slots on knows nothing of them either, but then a later generation
// was published before it answered.
Task<Status> RevertAbandonedHandoff(OwnershipLog& log, Handoff handoff) {
  CopyContext& context = log.context();
  if (GetShardRecord(*context.cluster.view(), handoff.target).recovery_epoch == Epoch{} ||
      handoff.generation == kUnconfirmableGeneration) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const ImportState state,
                      co_await SourceShard(context, handoff.target)
                          .CallPrimary<ImportState>(ImportStateRequest{handoff.id, handoff.slots}));
  if (state.is_known) co_return {};
  CO_ASSIGN_OR_RETURN(const ClusterView routes, co_await FetchRoutes(context));
  // After `pinkv recover-etcd`, a later owner has to publish its claim again.
  const auto& cluster = context.cluster.view()->cluster;
  if (cluster && cluster->recovery_count > 0 && !AreAllRoutesPublished(routes)) co_return {};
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
