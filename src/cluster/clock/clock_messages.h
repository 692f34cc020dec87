// The messages of PeerService::kClock. Each request is answered by a reading.
#pragma once

#include <optional>
#include <string>

#include "base/trimmed_encoding.h"
#include "cluster/clock/clock_step_filter.h"

namespace pinkv {

struct ClockRequest {};

struct ClockReading {
  UnixMillis wall_time = 0;
  std::optional<int64_t> correction_ms;  // ShardClock::correction_ms of the answering copy.
  std::optional<int64_t> last_correction_ms{};
  std::optional<ExpectedClockReversal> expected_return{};
  std::optional<bool> is_unobserved{};     // See ClockMonitor::is_unobserved_.
  std::optional<int64_t> continuity_ms{};  // Ignored. Only version 0.4 sends it.

  void EncodeTo(std::string& output) const { EncodeTrimmed<2>(output, *this); }
};

}  // namespace pinkv
