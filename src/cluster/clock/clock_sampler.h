// Polls the clocks of a shard's other members, and those of witnesses, which are any other nodes,
// while the members have no majority. ClockMonitor decides what follows from the samples.
//
// Only nodes are asked, because only for them the cluster knows which share a machine.
//
// Invariant: the current samples were all requested after the last jump that any of their clocks
// has shown, so two jumps in succession are not taken for two wrong clocks.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/clock/clock_messages.h"
#include "cluster/clock/clock_vote.h"
#include "cluster/membership/copy_context.h"
#include "cluster/metadata/failure_domains.h"

namespace pinkv {

// Offsets are relative to the own wall clock.
struct ClockSample {
  OffsetRange wall_offset;
  std::optional<OffsetRange> extrapolation;
  std::optional<OffsetRange> last_extrapolation;
  std::optional<ExpectedClockReversal> expected_return;
  bool is_unobserved = false;
  uint64_t vote = 0;  // ShardClock::requested_vote at the request.
};

class ClockSampler {
 public:
  // Reads the wall clock of the node with that seed port.
  using WitnessQuery = std::function<Task<Result<UnixMillis>>(Endpoint)>;

  struct Source {
    Source(Runtime& runtime, PeerAddress address) : address(std::move(address)), scope(runtime) {}
    bool IsWitness() const { return address.copy == CopyId{}; }

    const PeerAddress address;  // A witness has no copy id, and the endpoint of its seed port.
    std::string machine;        // The name of one node on it. Each machine has one vote.
    bool is_on_other_host = false;
    std::unique_ptr<PeerConnection> connection;
    std::optional<ClockSample> sample;  // Of the current round.
    OffsetRange previous_offset;
    bool has_failed = false;
    TaskScope scope;
  };
  using SourceKey = std::pair<std::string, CopyId>;  // The node name comes first.

  ClockSampler(CopyContext& context, WitnessQuery query_witness,
               std::function<void()> on_poll_finished);

  // Each starts and stops the polls of its kind of source.
  void UpdateMembers();
  void UpdateWitnesses();
  // Starts a round if the own clock has had a discontinuity. Returns the current one.
  uint64_t UpdateRound();

  const std::map<SourceKey, Source>& sources() const { return sources_; }
  MonotonicTime round_start_time() const { return round_start_time_; }
  std::string_view own_machine() const { return context_.self.node; }

  // One for each other machine that has a sample.
  std::vector<int64_t> CollectOffsets(bool includes_witnesses) const;
  bool HasSample() const;
  bool IsMemberPending() const;
  // Also those that are too slow for a vote.
  std::vector<ClockSample> CollectOtherMachinesSamples() const;
  // Where the agreed time has advanced to by each copy's monotonic clock. The own one comes first.
  std::vector<OffsetRange> CollectExtrapolations() const;
  // The same or, if there is none, those that a pause has interrupted.
  std::vector<OffsetRange> CollectLastExtrapolations() const;
  // Whether this and another machine both have one.
  bool HasTwoExtrapolations() const;
  // The samples, and the own clocks in the same form, by machine. `is_unobserved` is the own flag.
  std::multimap<std::string_view, ClockSample> CollectAllSamples(bool is_unobserved) const;

 private:
  void AddSource(const std::string& node, const PeerAddress& address);
  // What counts as one machine: a host, or a node if all nodes have the same host.
  bool ShareMachine(const NodeLocation& left, const NodeLocation& right) const;
  void AssignMachines();

  Task<> PollSource(Source& source);
  Task<Result<ClockReading>> QuerySource(Source& source);
  void RecordReading(Source& source, const ClockReading& reading, UnixMillis request_time,
                     uint64_t vote);
  Duration GetPollInterval(const Source& source) const;
  void StartRound();

  CopyContext& context_;
  Runtime& runtime_;
  ShardClock& clock_;
  WitnessQuery query_witness_;
  std::function<void()> on_poll_finished_;
  bool has_single_host_ = false;
  uint64_t round_ = 0;
  MonotonicTime round_start_time_;
  uint64_t discontinuity_count_ = 0;
  Notifier round_started_;
  MonotonicTime witness_replacement_time_;
  std::map<SourceKey, Source> sources_;
};

}  // namespace pinkv
