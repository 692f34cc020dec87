// When the pipeline of a refused request has ended. RESP does not mark that, and a retry looks like
// the pipeline's remainder. See journal/pipeline-order.md.
//
// Each refusal passes through these states, and refuses the later requests on its slot in the first
// two:
//   1. Unsent. Input that begins to arrive before the refusal is sent belongs to its pipeline.
//   2. Sent. The pipeline goes on until the sender pauses for kPipelineEndGap, or until its shorter
//      pauses add up to kMaxPipelinePauseSum, because a multiplexer may never pause for long.
//   3. Ended.
//
// Only the sender's own pauses count: not those of an earlier pipeline, not a stall of this
// process, and not the time in which a part of a request or of a TLS record arrives.
//
// A client that waits for its replies has sent everything. So to let an immediate retry execute, a
// connection holds a reply until state 2 would have ended. PipelineRefusals holds all replies for
// that, and LoadShedder only those of the last input. A redirect is not held, because its retry
// goes elsewhere.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace pinkv {

// Exceeds TCP's minimum retransmission timeout.
inline constexpr Duration kPipelineEndGap = 250ms;
// A reply that is held for this long still meets a client's timeout of 1 s.
inline constexpr Duration kMaxPipelinePauseSum = 900ms;

// The pauses within one pipeline.
class PipelinePauses {
 public:
  void AddPauses(Duration duration) { sum_ = std::min(sum_ + duration, kMaxPipelinePauseSum); }
  // The next pause of this length ends the pipeline.
  Duration GetRequiredPause() const {
    return std::min(kPipelineEndGap, kMaxPipelinePauseSum - sum_);
  }
  bool IsExhausted() const { return sum_ == kMaxPipelinePauseSum; }

 private:
  Duration sum_{};
};

}  // namespace pinkv
