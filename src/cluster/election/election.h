// One attempt to become primary: pre-vote, seal, recover and activate. It performs the actions of
// an ElectionMachine.
#pragma once

#include "cluster/election/election_machine.h"
#include "cluster/election/role_manager.h"

namespace pinkv {

// Opens the connections that a takeover uses while clients wait. Returns when those to the primary
// are open; the others continue in `scope`.
Task<Status> PrepareTakeover(RoleManager& role_manager, TaskScope& scope);

// Whether this copy could seal `record` and activate an epoch without a connection to the primary.
// A failed attempt would end the primary's log streams.
Task<bool> CanElectWithoutPrimary(CopyContext& context, ShardRecord record,
                                  bool has_caught_up_since_restart);

// Fails if the primary does not answer within `timeout`, and the election would need it.
Task<Result<ElectionKind>> SelectTakeoverKind(RoleManager& role_manager, Duration timeout);

// Runs inside RoleManager::StartElection. On success the role manager's primary is activated.
Task<Status> RunElection(RoleManager& role_manager, ElectionKind kind);

}  // namespace pinkv
