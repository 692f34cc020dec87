// Decides which replicas get a primary's output at once. A pure state machine.
//
// A commit needs one replica, the prompt one. The feeds of the others are delayed, so that they get
// large batches. No feed is delayed while the prompt replica is late, while the candidates for that
// role are being compared, or while requests arrive one at a time. It only delays messages: no
// safety property depends on it. See journal/delayed-feed.md.
#pragma once

#include <deque>
#include <map>

#include "base/identifiers.h"
#include "base/units.h"

namespace pinkv {

// What a primary has to send, or what a replica has acknowledged.
struct FeedPosition {
  LogAddress address;
  uint64_t round = 0;

  bool operator==(const FeedPosition&) const = default;
  bool Covers(const FeedPosition& other) const {
    return address >= other.address && round >= other.round;
  }
};

// `now` never decreases.
class LogStreamScheduler {
 public:
  // A candidate's acknowledgement alone completes a commit. Returns true if that is a change.
  bool SetCandidate(CopyId copy, bool is_candidate);
  // This candidate is the prompt replica unless another one is clearly faster.
  void set_preferred_copy(CopyId copy) { preferred_copy_ = copy; }
  // No feed is delayed before `end_time`.
  void SuspendDelay(MonotonicTime end_time);

  // Counts a client request that waits for the next output.
  void RecordRequest() { ++request_count_; }
  // Has no effect if `position` is that of the previous call.
  void RecordOutput(MonotonicTime now, FeedPosition position);
  void RecordAck(MonotonicTime now, CopyId copy, FeedPosition position);

  // The time until which output to `copy` may be held back. It is at most `now` if none may be.
  MonotonicTime GetDelayEnd(MonotonicTime now, CopyId copy) const;
  // Zero while the candidates are being compared.
  CopyId prompt_copy() const { return prompt_copy_; }

 private:
  struct Output {
    MonotonicTime time;
    FeedPosition position;
    bool is_delayed = false;
  };

  struct Candidate {
    Duration GetTimeout() const;
    void RecordLatency(Duration latency);

    std::deque<Output> unacknowledged;
    // Of the acknowledgements of output that was not delayed.
    Duration mean_latency = 1ms;
    Duration latency_deviation = 1ms;
    int sample_count = 0;  // Since the start of the last comparison.
  };

  void StartComparison();
  void FinishComparison(MonotonicTime now);

  std::map<CopyId, Candidate> candidates_;
  CopyId preferred_copy_;
  CopyId prompt_copy_;
  // Reaching either starts the next comparison.
  MonotonicTime comparison_time_;
  Duration max_prompt_latency_{};
  MonotonicTime suspension_end_;
  FeedPosition output_position_;
  uint64_t request_count_ = 0;  // Since the last output.
  double requests_per_output_ = 0;
};

}  // namespace pinkv
