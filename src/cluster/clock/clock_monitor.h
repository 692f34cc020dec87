// Confirms or corrects a store's ShardClock from the samples of other machines' clocks, and reports
// wrong clocks. See journal/clock-jumps.md.
//
// Invariants:
//   - Before every member has answered or failed, only a majority or two machines' agreeing
//     extrapolations are acted on.
//   - In a tie, no copy follows the drift of another's clock, so drift shows as a disagreement.
//   - A pause or a restart of one copy does not settle a disagreement in favor of the other.
//   - One machine's extrapolation decides a tie only if another machine has observed it throughout.
//   - While a voter is on another host, the own host alone confirms the time only briefly.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/condition.h"
#include "cluster/clock/clock_sampler.h"
#include "cluster/clock/clock_step_filter.h"

namespace pinkv {

class ClockMonitor {
 public:
  // Keeps context.wrong_clocks current.
  ClockMonitor(CopyContext& context, ClockSampler::WitnessQuery query_witness);

 private:
  Task<> Run();
  Task<> AnswerRequests(std::unique_ptr<PeerConnection> connection);

  // Whether a copy that has lost its extrapolation contradicts `extrapolated_ms`. A jump of its own
  // clocks cannot be told from a stall during which the other machine's clocks stood still.
  bool IsContradicted(int64_t extrapolated_ms) const;
  // A pending member is awaited for only one check interval if two machines' extrapolations agree.
  bool MustWaitForMember() const;
  void UpdateWitnessDeadline(const std::vector<int64_t>& offsets_ms);
  // Whether there has been no majority for so long that a witness would have answered.
  bool HaveWitnessesFailed() const;

  bool HasVoterOnOtherHost() const;

  void DecideCorrection();
  void DecideTie(int64_t offset_ms);
  void DecideWithoutVotes();
  // Revokes the confirmation instead while `correction_ms` is a step that must first last.
  // `is_observed` is false if no other machine has contributed to it.
  void ProposeCorrection(int64_t correction_ms, bool is_observed = true);
  void PublishVote();
  // The latest vote for which most machines, and at least two, have shown the confirmed time, or 0.
  // No reading of the others can move the median outside theirs.
  uint64_t FindMajorityVote() const;
  std::optional<int64_t> FindMaxOffset() const;
  void ReportUnconfirmedClock();
  void ReportWrongClocks();

  CopyContext& context_;
  Runtime& runtime_;
  ShardClock& clock_;
  Condition wrong_clock_;
  Condition unconfirmed_clock_;
  // Another machine's extrapolation has contradicted the own one since the last confirmation.
  bool is_disputed_ = false;
  // The own extrapolation has continued for long without a comparison with another machine. It may
  // have drifted, but it was not a pause that ended it.
  bool is_unobserved_ = false;
  MonotonicTime confirmation_time_;  // When the clock was last seen to be confirmed.
  MonotonicTime evidence_time_;      // When the confirmation was last renewed.
  MonotonicTime observation_time_;   // When another machine last contributed to that.
  MonotonicTime witness_deadline_ = kNoDeadline;
  MonotonicTime outvoted_since_ = kNoDeadline;
  ClockStepFilter step_filter_;
  ClockSampler sampler_;
  TaskScope scope_;
};

}  // namespace pinkv
