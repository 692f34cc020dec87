// Compares a copy's wall clock with those of the shard's other members, and confirms the store's
// ShardClock. It asks witnesses, which are any other nodes, while the members have no majority,
// and etcd if requests would otherwise have to wait. See journal/clock-jumps.md.
//
// Invariant: the samples that vote together were all requested after the last jump that any of
// their clocks has shown, so two jumps in succession are not taken for two wrong clocks.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/condition.h"
#include "replication/copy_context.h"

namespace pinkv {

// ---- PeerService::kClock. Each request is answered by a reading.

struct ClockRequest {};

struct ClockReading {
  UnixMillis wall_time = 0;
  std::optional<int64_t> correction_ms;  // ShardClock::correction_ms of the answering copy.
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
    int64_t offset_ms = 0;
    std::optional<int64_t> agreed_offset_ms;
  };

  struct Source {
    Source(Runtime& runtime, PeerAddress address) : address(std::move(address)), scope(runtime) {}
    bool IsWitness() const { return address.copy == CopyId{}; }

    const PeerAddress address;  // A witness has no copy id, and the endpoint of its seed port.
    std::unique_ptr<PeerConnection> connection;
    std::optional<Sample> sample;  // Of the current round.
    int64_t previous_offset_ms = 0;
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
  void RecordReading(Source& source, const ClockReading& reading, UnixMillis request_time);
  Task<> ConsultEtcd();
  Task<Result<int64_t>> MeasureEtcdOffset();
  Duration GetPollInterval(const Source& source) const;
  // Starts a round if the own clock has had a discontinuity. Returns the current one.
  uint64_t UpdateRound();
  void StartRound();

  // What counts as one machine: a host, or a node if all nodes have the same host.
  std::string_view GetMachine(std::string_view node, std::string_view host) const;
  // One for each other machine that has a sample.
  std::vector<int64_t> CollectOffsets(bool includes_witnesses) const;
  // Whether the members may commit, although they may be unable to settle the time.
  bool MayHaveQuorum() const;
  bool HasSample() const;
  std::optional<int64_t> ExtrapolateAgreedOffset() const;
  std::optional<int64_t> DecideWithoutOtherMachines() const;
  void DecideCorrection(std::optional<int64_t> etcd_offset_ms = {});
  void ReportWrongClocks();

  CopyContext& context_;
  Runtime& runtime_;
  ShardClock& clock_;
  WitnessQuery query_witness_;
  Condition wrong_clock_;
  Condition unconfirmed_clock_;
  bool has_single_host_ = false;
  bool has_older_nodes_ = true;  // Version 0.2 has no clock service.
  bool is_etcd_on_own_hosts_ = false;
  uint64_t round_ = 0;
  uint64_t discontinuity_count_ = 0;
  Notifier round_started_;
  MonotonicTime confirmation_time_;  // When the clock was last seen to be confirmed.
  MonotonicTime witness_replacement_time_;
  MonotonicTime outvoted_since_ = kNoDeadline;
  std::map<SourceKey, Source> sources_;
  TaskScope scope_;
};

}  // namespace pinkv
