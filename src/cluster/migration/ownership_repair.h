// A recovery that accepts data loss may cut a slot handoff from the log of its source or target.
// These steps give each slot one owner again. They have no effect on a log that has lost nothing.
#pragma once

#include <vector>

#include "cluster/migration/ownership_log.h"

namespace pinkv {

// The generation of the handoffs that UncertainHandoffResolver logs and reverts.
inline constexpr uint64_t kUnconfirmableGeneration = UINT64_MAX;

bool AreAllRoutesPublished(const ClusterView& view);

// A shard publishes only committed state, and a slot's generation rises only by a handoff. A claim
// of the handoff's generation or a later one therefore proves that the target has activated it.
bool IsHandoffConfirmed(const ClusterView& view, const Handoff& handoff);

// The positions of the handoffs to `store` that the routes of their sources have not reached. They
// are no part of the MigrationState, which a standby of version 0.5 must be able to decode.
std::vector<HandoffPosition> ListUnpublishedHandoffs(const ClusterView& view,
                                                     const StoreView& store);
PropertyUpdate AddHandoffPosition(const ClusterView& view, const StoreView& store,
                                  HandoffPosition position);

// The parts of the published claims of `shard` that route slots to it, but that `claims` lacks.
std::vector<SlotClaim> FindOrphanedClaims(const ClusterView& view, ShardId shard,
                                          const std::vector<SlotClaim>& claims);

// The same for its saved claims. They are final only once every route is published.
std::vector<SlotClaim> FindOrphanedSavedClaims(const ClusterView& view, ShardId shard,
                                               const std::vector<SlotClaim>& claims);

// A view with only the routes, as etcd holds them now.
Task<Result<ClusterView>> FetchRoutes(CopyContext& context);

// The owned and handed-off slots that another shard claims in a later generation in `view`.
SlotSet FindSupersededSlots(const OwnershipLog& log, const ClusterView& view);

// The source has lost a handoff: drops the slots that another shard claims in a later generation.
void DropSupersededSlots(OwnershipLog& log);

// The same where only a saved claim shows the later generation. Its shard may have lost the import
// too, so this logs a handoff, which keeps the data until it is confirmed or reverted.
void HandOffToSavedOwners(OwnershipLog& log);

// The slots that the view gives to a recovered shard, but that its applied `state` lacks.
SlotSet FindUnadoptedSlots(const CopyContext& context, const MigrationState& state);

// The target has lost an activation that it had published: takes the slots as lost ones, with
// whatever data its log has imported. No import may run meanwhile. Below format level 5 it fails
// and leaves them without an owner, because an older copy would serve them as they are.
Task<Status> AdoptOrphanedSlots(OwnershipLog& log);

// The target has lost an import before publishing it: the source takes back the slots, whose data
// it still has. Has no effect if the target knows the import.
Task<Status> RevertAbandonedHandoff(OwnershipLog& log, Handoff handoff);

}  // namespace pinkv
