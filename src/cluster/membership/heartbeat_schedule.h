// The periodic work of all copies on a node falls on the same times, so that it shares one wakeup.
#pragma once

#include "cluster/membership/timeouts.h"

namespace pinkv {

// The first multiple of kHeartbeatInterval after `time`.
inline MonotonicTime GetNextHeartbeatTime(MonotonicTime time) {
  return time + kHeartbeatInterval - time.time_since_epoch() % kHeartbeatInterval;
}

}  // namespace pinkv
