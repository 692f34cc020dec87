// The state of a primary's clock checks. See clock_gate.h.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/units.h"

namespace pinkv {

struct ClockCheckStatus {
  uint64_t checked_round = 0;  // Every check through this round has passed.
  // The next two describe the oldest check that has not passed, if there is one.
  bool has_failed = false;
  MonotonicTime start_time = MonotonicTime::max();
};

// A held batch of data records. It enters the log with exactly these contents, or not in full.
struct SpeculativeBatch {
  uint64_t clock_round = 0;  // Of the last check that holds it.
  UnixMillis logged_time = 0;
  std::string_view records;  // Valid until the next suspension.
};

}  // namespace pinkv
