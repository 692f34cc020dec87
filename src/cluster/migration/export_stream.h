// The source's side of one tail stream: catch-up, hold, prepare and the handoff decision.
//
// Invariants:
//   - Uncommitted records are sent only during a hold, and only if the target accepts them.
//   - The handoff is appended only during a hold in which the target has committed every record of
//     the slots and a prepare record.
#pragma once

#include <functional>

#include "cluster/migration/messages.h"
#include "cluster/migration/ownership_log.h"

namespace pinkv {

// Returns the generation once the handoff is committed. `may_hand_off` is evaluated in the same
// step as the handoff is appended. After an error the handoff may still commit.
Task<Result<uint64_t>> StreamAndHandOff(OwnershipLog& log, PeerConnection& connection,
                                        TailRequest request, bool accepts_uncommitted,
                                        std::function<bool()> may_hand_off);

}  // namespace pinkv
