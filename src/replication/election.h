// One attempt to become primary: pre-vote, reserve, seal, recover, activate (Vertical Paxos).
#pragma once

#include "replication/participant.h"

namespace pinkv {

enum class ElectionKind {
  kFailover,  // The primary is suspected. A pre-vote comes first.
  kTakeover,  // The primary is alive. It is sealed first, so that its writes in flight commit.
};

// Opens the connections that a takeover uses while clients wait. Returns when those to the primary
// are open; the others continue in `scope`.
Task<Status> PrepareTakeover(Participant& participant, TaskScope& scope);

// Runs inside Participant::StartElection. On success the participant's primary is activated.
Task<Status> RunElection(Participant& participant, ElectionKind kind);

}  // namespace pinkv
