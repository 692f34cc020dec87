// The requester's side of a destructive change. See change_committer.h.
#pragma once

#include "cluster/migration/messages.h"

namespace pinkv {

// Commits the PreparedChange that `connection` has delivered. After any error the outcome is
// unknown: its slots must not be changed again before FetchChangeOutcome has succeeded.
Task<Status> CommitPreparedChange(Runtime& runtime, PeerConnection& connection,
                                  Duration silence_timeout);

// Fences `change` and returns its final outcome. `primary` belongs to the shard that prepared it.
// Fails with kLimitExceeded if that shard can no longer tell.
Task<Result<ChangeOutcome>> FetchChangeOutcome(PeerNetwork& network, PeerAddress primary,
                                               PreparedChange change, Duration timeout);

}  // namespace pinkv
