// Keeps the keys that a source has expired by a clock that was ahead expired on its standby.
// See journal/bug-501-promoted-standby-revives-expired-keys.md.
#pragma once

#include <vector>

#include "server/following/primary_term.h"
#include "streaming/changes/cursor.h"

namespace pinkv::standby {

// The source has judged the present keys of `slots` by `time`. Those whose deadline is not later
// are expired once the slots open, unless they are written again. Waits for the commit.
Task<Status> AdoptSourceTime(Store& store, const following::PrimaryTerm& term, SlotSet slots,
                             UnixMillis time);

// The same with the time of each standby slot: that of its track, or else of its stored position.
Task<Status> AdoptFinalSourceTimes(ServedCopy& copy, std::vector<changes::LogTrack> tracks);

}  // namespace pinkv::standby
