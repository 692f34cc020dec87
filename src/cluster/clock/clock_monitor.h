// Compares a copy's wall clock with those of the shard's other members, and confirms the store's
// ShardClock. It asks witnesses, which are any other nodes, while the members have no majority,
// and etcd if they have none either. See journal/clock-jumps.md.
//
// Invariants:
//   - The samples that vote together were all requested after the last jump that any of their
//     clocks has shown, so two jumps in succession are not taken for two wrong clocks.
//   - Before every member has answered or failed, only a majority or two machines' agreeing
//     extrapolations are acted on.
//   - In a tie, no copy follows the drift of another's clock, so drift shows as a disagreement.
//   - A pause or a restart of one copy does not settle a disagreement in favor of the other.
//   - One machine's extrapolation decides a tie only if another machine has observed it throughout.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/condition.h"
#include "cluster/clock/clock_step_filter.h"
#include "cluster/clock/clock_vote.h"
#include "cluster/membership/copy_context.h"

namespace pinkv {

// ---- PeerService::kClock. Each request is answered by a reading.

struct ClockRequest {};

struct ClockReading {
  UnixMillis wall_time = 0;
  std::optional<int64_t> correction_ms;  // ShardClock::correction_ms of the answering copy.
  std::optional<int64_t> last_correction_ms{};
  std::optional<ExpectedClockReversal> expected_return{};
  std::optional<bool> is_unobserved{};     // See ClockMonitor::is_unobserved_.
  std::optional<int64_t> continuity_ms{};  // The time since the clocks' last discontinuity.

  void EncodeTo(std::string& output) const;
};

class ClockMonitor {
 public:
  // Reads the wall clock of the node with that seed port.
  using WitnessQuery = std::function<Task<Result<UnixMillis>>(Endpoint)>;

  // Keeps context.wrong_clocks current.
  ClockMonitor(CopyContext& context, WitnessQuery query_witness);

 private:
  // Offsets are relative to the own wall clock.
  struct Sample {
    OffsetRange wall_offset;
    std::optional<OffsetRange> extrapolation;
    std::optional<OffsetRange> last_extrapolation;
    std::optional<ExpectedClockReversal> expected_return;
    bool is_unobserved = false;
    uint64_t vote = 0;  // ShardClock::requested_vote at the request.
  };

  struct EtcdSample {
    std::optional<int64_t> offset_ms;  // Nullopt if the measurement failed.
    std::set<std::string> excluded_hosts;
    MonotonicTime time;
  };

  struct Source {
    Source(Runtime& runtime, PeerAddress address) : address(std::move(address)), scope(runtime) {}
    bool IsWitness() const { return address.copy == CopyId{}; }

    const PeerAddress address;  // A witness has no copy id, and the endpoint of its seed port.
    std::unique_ptr<PeerConnection> connection;
    std::optional<Sample> sample;  // Of the current round.
    OffsetRange previous_offset;
    // The own wall time of the last usable reading, and its offset.
    std::optional<UnixMillis> estimate_time;
    int64_t estimated_offset_ms = 0;
    int64_t stop_offset_ms = 0;  // Unless 0, the earlier of the two clocks has stood still.
    int64_t offset_before_stop_ms = 0;
    bool has_failed = false;
    TaskScope scope;
  };
  using SourceKey = std::pair<std::string, CopyId>;  // The node name comes first.

  Task<> Run();
  Task<> AnswerRequests(std::unique_ptr<PeerConnection> connection);
  void UpdateMembers();
  void UpdateWitnesses();
  void AddSource(const std::string& node, const PeerAddress& address);

  Task<> PollSource(Source& source);
  Task<Result<ClockReading>> QuerySource(Source& source);
  void RecordReading(Source& source, const ClockReading& reading, UnixMillis request_time,
                     uint64_t vote);
  void DetectStoppedClock(Source& source, const ClockReading& reading, int64_t offset_ms);
  Task<> ConsultEtcd();
  bool NeedsEtcd() const;
  // The hosts whose clocks have a vote already.
  std::set<std::string> CollectVotingHosts() const;
  // Null if there is none, or if it is outdated.
  const EtcdSample* FindEtcdSample() const;
  Duration GetPollInterval(const Source& source) const;
  // Starts a round if the own clock has had a discontinuity. Returns the current one.
  uint64_t UpdateRound();
  void StartRound();

  // What counts as one machine: a host, or a node if all nodes have the same host.
  std::string_view GetMachine(std::string_view node, std::string_view host) const;
  // One for each other machine that has a sample.
  std::vector<int64_t> CollectOffsets(bool includes_witnesses) const;
  // Whether the members may commit, although they may be unable to settle the time.
  bool HasSample() const;
  bool IsMemberPending() const;
  // Also those that are too slow for a vote.
  std::vector<Sample> CollectOtherMachinesSamples() const;
  // Where the agreed time has advanced to by each copy's monotonic clock. The own one comes first.
  std::vector<OffsetRange> CollectExtrapolations() const;
  // The same or, if there is none, those that a pause has interrupted.
  std::vector<OffsetRange> CollectLastExtrapolations() const;
  // Whether this and another machine both have one.
  bool HasTwoExtrapolations() const;
  // The samples, and the own clocks in the same form, by machine.
  std::multimap<std::string_view, Sample> CollectAllSamples() const;
  // Whether a copy that has lost its extrapolation contradicts `extrapolated_ms`. A jump of its own
  // clocks cannot be told from a stall during which the other machine's clocks stood still.
  bool IsContradicted(int64_t extrapolated_ms) const;
  // Whether two machines' extrapolations decide the tie with `offset_ms`, and against etcd's clock,
  // or etcd supports a clock that has stood still. That member may run on the machine with the
  // wrong clock, under an address of its own.
  bool IsEtcdRefuted(int64_t offset_ms, int64_t etcd_offset_ms) const;
  // A pending member is awaited for only one check interval if two machines' extrapolations agree.
  bool MustWaitForMember() const;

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
  WitnessQuery query_witness_;
  Condition wrong_clock_;
  Condition unconfirmed_clock_;
  bool has_single_host_ = false;
  bool is_etcd_on_own_hosts_ = false;
  // Another machine's extrapolation has contradicted the own one since the last confirmation.
  bool is_disputed_ = false;
  // The own extrapolation has continued for long without a comparison with another machine. It may
  // have drifted, but it was not a pause that ended it.
  bool is_unobserved_ = false;
  uint64_t round_ = 0;
  MonotonicTime round_start_time_;
  uint64_t discontinuity_count_ = 0;
  MonotonicTime discontinuity_time_ = runtime_.Now();
  Notifier round_started_;
  MonotonicTime confirmation_time_;  // When the clock was last seen to be confirmed.
  MonotonicTime evidence_time_;      // When the confirmation was last renewed.
  MonotonicTime observation_time_;   // When another machine last contributed to that.
  MonotonicTime witness_replacement_time_;
  MonotonicTime outvoted_since_ = kNoDeadline;
  std::optional<EtcdSample> etcd_sample_;  // Of the current round.
  ClockStepFilter step_filter_;
  std::map<SourceKey, Source> sources_;
  TaskScope scope_;
};

}  // namespace pinkv
