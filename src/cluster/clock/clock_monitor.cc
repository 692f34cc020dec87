#include "cluster/clock/clock_monitor.h"

#include <algorithm>
#include <cstdlib>

#include "base/trimmed_encoding.h"
#include "cluster/clock/etcd_clock.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

constexpr Duration kUnconfirmedPollInterval = 50ms;
constexpr Duration kPrimaryPollInterval = 200ms;
constexpr Duration kReplicaPollInterval = 1s;
// Each request to a witness opens a connection.
constexpr int kWitnessIntervalFactor = 5;
constexpr size_t kWitnessCount = 2;
constexpr Duration kWitnessReplacementInterval = 5s;
constexpr Duration kEtcdDelay = 3 * ShardClock::kCheckInterval;
constexpr Duration kConfirmedEtcdDelay = 2s;
// Bounds the drift that goes unnoticed. It exceeds a poll interval plus kPeerTimeout.
constexpr Duration kMaxEvidenceAge = 4s;
constexpr Duration kIdleConnectionTimeout = 10s;
// Clocks that all jump do so at slightly different times, which is no reason for a handover.
constexpr Duration kWrongClockDelay = 400ms;
constexpr Duration kUnconfirmedClockDelay = 3s;
// Less than kMaxClockErrorMillis, so that a successor does not hand over in turn.
constexpr int64_t kMaxSuccessorErrorMillis = 400;
// No clock gains this share of the elapsed time by drift. chrony slews by at most 8.3%.
constexpr int64_t kMaxDriftPercent = 25;

int64_t ClampReading(int64_t millis) {
  return std::clamp(millis, -kMaxClockReadingMillis, kMaxClockReadingMillis);
}

}  // namespace

void ClockReading::EncodeTo(std::string& output) const { EncodeTrimmed<2>(output, *this); }

ClockMonitor::ClockMonitor(CopyContext& context, WitnessQuery query_witness)
    : context_(context),
      runtime_(context.runtime),
      clock_(context.store.clock()),
      query_witness_(std::move(query_witness)),
      wrong_clock_(context.store.conditions(), "wrong_clock", Severity::kWarning),
      unconfirmed_clock_(context.store.conditions(), "unconfirmed_clock", Severity::kUnhealthy),
      round_started_(runtime_),
      confirmation_time_(runtime_.Now()),
      step_filter_(runtime_),
      scope_(runtime_) {
  clock_.RequireAgreement();
  scope_.Spawn(Run());
  scope_.Spawn(ConsultEtcd());
  scope_.Spawn(context.peers.Serve(PeerService::kClock,
                                   std::bind_front(&ClockMonitor::AnswerRequests, this)));
}

Task<> ClockMonitor::Run() {
  MonotonicTime check_time = runtime_.Now() + ShardClock::kCheckInterval;
  const auto watch_members = [&]() -> Task<> {
    while (true) {
      UpdateMembers();
      co_await context_.cluster.changed().Wait();
    }
  };
  TaskScope scope(runtime_);
  scope.Spawn(watch_members());
  while (true) {
    co_await clock_.changed().Wait(check_time);
    UpdateRound();
    if (runtime_.Now() < check_time) continue;
    check_time = runtime_.Now() + ShardClock::kCheckInterval;
    UpdateWitnesses();
    DecideCorrection();
  }
}

Task<> ClockMonitor::AnswerRequests(std::unique_ptr<PeerConnection> connection) {
  while (
      co_await WithTimeout(runtime_, kIdleConnectionTimeout, connection->Receive<ClockRequest>())) {
    UpdateRound();
    co_await connection->Reply<ClockReading>(
        ClockReading{.wall_time = runtime_.GetUnixTime(),
                     .correction_ms = clock_.correction_ms(),
                     .last_correction_ms = clock_.last_correction_ms(),
                     .expected_return = step_filter_.GetExpectedClockReversal(),
                     .is_unobserved = is_unobserved_,
                     .continuity_ms = (runtime_.Now() - discontinuity_time_) / 1ms});
  }
}

void ClockMonitor::UpdateMembers() {
  const ClusterView& view = *context_.cluster.view();
  has_single_host_ = std::ranges::all_of(view.nodes, [&](const auto& node) {
    const NodeRecord& record = node.second.record;
    return record.seed_endpoint.host == context_.self.host || (record.is_retired && record.is_down);
  });
  const auto shard = view.shards.find(context_.shard);
  if (shard == view.shards.end()) return;
  const ShardRecord& record = shard->second.record;
  std::erase_if(sources_, [&](const auto& entry) {
    const Source& source = entry.second;
    const Member* member = record.FindMember(source.address.copy);
    return !source.IsWitness() && (member == nullptr || member->GetPeerAddress() != source.address);
  });
  for (const Member& member : record.members) {
    if (member.node != context_.self.node) AddSource(member.node, member.GetPeerAddress());
  }
}

void ClockMonitor::UpdateWitnesses() {
  const bool is_decided =
      FindMajorityCorrection(CollectOffsets(/*includes_witnesses=*/false)).has_value();
  const bool replaces_failed =
      !clock_.is_confirmed() || runtime_.Now() >= witness_replacement_time_;
  if (replaces_failed) witness_replacement_time_ = runtime_.Now() + kWitnessReplacementInterval;
  std::erase_if(sources_, [&](const auto& entry) {
    return entry.second.IsWitness() && (is_decided || (replaces_failed && entry.second.has_failed));
  });
  if (is_decided) return;
  std::set<std::string_view> used_machines = {GetMachine(context_.self.node, context_.self.host)};
  size_t witness_count = 0;
  for (const auto& [key, source] : sources_) {
    if (!source.IsWitness() && !source.sample) continue;
    used_machines.insert(GetMachine(key.first, source.address.endpoint.host));
    if (source.IsWitness()) ++witness_count;
  }
  std::vector<const NodeRecord*> candidates;
  for (const auto& [name, node] : context_.cluster.view()->nodes) {
    if (!node.record.is_down) candidates.push_back(&node.record);
  }
  while (witness_count < kWitnessCount && !candidates.empty()) {
    std::swap(candidates[runtime_.GetRandom() % candidates.size()], candidates.back());
    const NodeRecord& node = *candidates.back();
    candidates.pop_back();
    if (!used_machines.insert(GetMachine(node.name, node.seed_endpoint.host)).second) continue;
    AddSource(node.name, {.endpoint = node.seed_endpoint});
    ++witness_count;
  }
}

void ClockMonitor::AddSource(const std::string& node, const PeerAddress& address) {
  const SourceKey key(node, address.copy);
  const auto [entry, is_new] = sources_.try_emplace(key, runtime_, address);
  if (is_new) entry->second.scope.Spawn(PollSource(entry->second));
}

Task<> ClockMonitor::PollSource(Source& source) {
  while (true) {
    const uint64_t round = UpdateRound();
    const uint64_t vote = clock_.requested_vote();
    const UnixMillis request_time = runtime_.GetUnixTime();
    const auto reading = co_await WithTimeout(runtime_, kPeerTimeout, QuerySource(source));
    if (!reading) source.connection.reset();
    if (UpdateRound() != round) continue;
    source.sample.reset();
    source.has_failed = !reading;
    if (reading) RecordReading(source, *reading, request_time, vote);
    DecideCorrection();
    if (source.IsWitness() || source.has_failed) {
      co_await round_started_.WaitFor(GetPollInterval(source));
    } else if (vote == clock_.requested_vote()) {
      co_await clock_.vote_requested().WaitFor(GetPollInterval(source));
    }
  }
}

Task<Result<ClockReading>> ClockMonitor::QuerySource(Source& source) {
  if (source.IsWitness()) {
    CO_ASSIGN_OR_RETURN(const UnixMillis time, co_await query_witness_(source.address.endpoint));
    runtime_.ReachProbe("clock.witness_answered");
    co_return ClockReading{.wall_time = time};
  }
  if (!source.connection) {
    CO_ASSIGN_OR_RETURN(source.connection,
                        co_await context_.peers.Connect(source.address, PeerService::kClock));
  }
  source.connection->Send(ClockRequest{});
  co_return co_await source.connection->Receive<ClockReading>();
}

void ClockMonitor::RecordReading(Source& source, const ClockReading& reading,
                                 UnixMillis request_time, uint64_t vote) {
  const UnixMillis wall_time = ClampReading(reading.wall_time);
  const UnixMillis reply_time = std::max(request_time, runtime_.GetUnixTime());
  const OffsetRange offset{wall_time - reply_time, wall_time - request_time};
  Sample sample{
      .wall_offset = offset, .is_unobserved = reading.is_unobserved.value_or(false), .vote = vote};
  const auto convert_correction = [&](int64_t correction_ms) {
    return OffsetRange{offset.min_ms + ClampReading(correction_ms),
                       offset.max_ms + ClampReading(correction_ms)};
  };
  if (reading.correction_ms) sample.extrapolation = convert_correction(*reading.correction_ms);
  if (reading.last_correction_ms) {
    sample.last_extrapolation = convert_correction(*reading.last_correction_ms);
  }
  if (const std::optional<ExpectedClockReversal>& expected = reading.expected_return) {
    sample.expected_return = {convert_correction(expected->correction_ms).min_ms,
                              expected->timeout_ms};
  }
  const OffsetRange previous_offset = std::exchange(source.previous_offset, offset);
  if (offset.GetDistance(previous_offset) > kMaxClockErrorMillis) StartRound();
  source.sample = sample;
  if (const auto offset_ms = EstimateOffset(offset))
    DetectStoppedClock(source, reading, *offset_ms);
}

void ClockMonitor::DetectStoppedClock(Source& source, const ClockReading& reading,
                                      int64_t offset_ms) {
  const UnixMillis own_time = runtime_.GetUnixTime();
  const bool is_agreed = std::abs(offset_ms) <= kMaxClockErrorMillis;
  const std::optional<UnixMillis> previous_time = std::exchange(source.estimate_time, own_time);
  const int64_t change_ms = offset_ms - std::exchange(source.estimated_offset_ms, offset_ms);
  const bool is_corrected =
      std::abs(offset_ms - source.offset_before_stop_ms) <= kMaxClockErrorMillis;
  if (is_agreed || is_corrected || (offset_ms < 0) != (source.stop_offset_ms < 0)) {
    source.stop_offset_ms = 0;
  }
  if (!previous_time || std::abs(offset_ms) <= ShardClock::kMaxAdjustmentMillis) return;
  const int64_t lost_ms = offset_ms > 0 ? change_ms : -change_ms;  // By the earlier clock.
  if (lost_ms <= kMaxClockErrorMillis) return;
  // Both are of the later clock, which has neither jumped nor drifted if the condition holds.
  const int64_t elapsed_ms = own_time + std::max<int64_t>(change_ms, 0) - *previous_time;
  const int64_t continuity_ms = offset_ms > 0 ? reading.continuity_ms.value_or(0)
                                              : (runtime_.Now() - discontinuity_time_) / 1ms;
  if (continuity_ms >= elapsed_ms && lost_ms <= elapsed_ms + kMaxClockErrorMillis &&
      lost_ms > elapsed_ms / 100 * kMaxDriftPercent) {
    if (source.stop_offset_ms == 0) source.offset_before_stop_ms = offset_ms - change_ms;
    source.stop_offset_ms = offset_ms;
  }
}

Task<> ClockMonitor::ConsultEtcd() {
  while (true) {
    while (!NeedsEtcd()) co_await clock_.changed().WaitFor(kEtcdDelay);
    if (!clock_.is_confirmed()) co_await runtime_.Sleep(kEtcdDelay);
    if (!NeedsEtcd()) continue;
    const uint64_t round = UpdateRound();
    const std::set<std::string> hosts = CollectVotingHosts();
    const Result<OffsetRange> offset =
        co_await MeasureEtcdOffset(runtime_, context_.metadata, hosts);
    is_etcd_on_own_hosts_ = !offset && offset.error().code == ErrorCode::kNotFound;
    if (UpdateRound() != round) continue;
    if (offset && NeedsEtcd()) runtime_.ReachProbe("clock.etcd_answered");
    etcd_sample_ = {offset ? EstimateOffset(*offset) : std::nullopt, hosts, runtime_.Now()};
    DecideCorrection();
    if (clock_.is_confirmed()) co_await clock_.changed().WaitFor(kConfirmedEtcdDelay);
  }
}

bool ClockMonitor::NeedsEtcd() const {
  const std::vector<int64_t> offsets_ms = CollectOffsets(/*includes_witnesses=*/true);
  if (FindMajorityCorrection(offsets_ms) || IsMemberPending() || !HasSample()) return false;
  return offsets_ms.empty() || std::abs(offsets_ms.front()) > kMaxSuccessorErrorMillis;
}

std::set<std::string> ClockMonitor::CollectVotingHosts() const {
  if (has_single_host_) return {};
  std::set<std::string> hosts = {context_.self.host, "localhost", "127.0.0.1", "::1"};
  for (const auto& [key, source] : sources_) {
    if (source.sample && EstimateOffset(source.sample->wall_offset)) {
      hosts.insert(source.address.endpoint.host);
    }
  }
  return hosts;
}

const ClockMonitor::EtcdSample* ClockMonitor::FindEtcdSample() const {
  const bool is_current = etcd_sample_ && runtime_.Now() - etcd_sample_->time < kMaxEvidenceAge &&
                          etcd_sample_->excluded_hosts == CollectVotingHosts();
  return is_current ? &*etcd_sample_ : nullptr;
}

Duration ClockMonitor::GetPollInterval(const Source& source) const {
  const bool is_urgent = context_.store.is_writing() || clock_.correction_ms() != 0;
  const Duration interval = !clock_.is_confirmed() ? kUnconfirmedPollInterval
                            : is_urgent            ? kPrimaryPollInterval
                                                   : kReplicaPollInterval;
  return source.IsWitness() ? kWitnessIntervalFactor * interval : interval;
}

uint64_t ClockMonitor::UpdateRound() {
  clock_.CheckContinuity();
  if (std::exchange(discontinuity_count_, clock_.discontinuity_count()) != discontinuity_count_) {
    discontinuity_time_ = runtime_.Now();
    StartRound();
  }
  return round_;
}

void ClockMonitor::StartRound() {
  ++round_;
  round_start_time_ = runtime_.Now();
  for (auto& [key, source] : sources_) source.sample.reset();
  etcd_sample_.reset();
  round_started_.NotifyAll();
  clock_.vote_requested().NotifyAll();
}

std::string_view ClockMonitor::GetMachine(std::string_view node, std::string_view host) const {
  return has_single_host_ ? node : host;
}

std::vector<int64_t> ClockMonitor::CollectOffsets(bool includes_witnesses) const {
  std::set<std::string_view> machines = {GetMachine(context_.self.node, context_.self.host)};
  std::vector<int64_t> offsets_ms;
  for (const auto& [key, source] : sources_) {
    if (!source.sample || (source.IsWitness() && !includes_witnesses)) continue;
    const std::optional<int64_t> offset_ms = EstimateOffset(source.sample->wall_offset);
    if (offset_ms && machines.insert(GetMachine(key.first, source.address.endpoint.host)).second) {
      offsets_ms.push_back(*offset_ms);
    }
  }
  return offsets_ms;
}

bool ClockMonitor::HasSample() const {
  return std::ranges::any_of(sources_,
                             [](const auto& entry) { return entry.second.sample.has_value(); });
}

bool ClockMonitor::IsMemberPending() const {
  return std::ranges::any_of(sources_, [](const auto& entry) {
    return !entry.second.IsWitness() && !entry.second.sample && !entry.second.has_failed;
  });
}

std::vector<ClockMonitor::Sample> ClockMonitor::CollectOtherMachinesSamples() const {
  const std::string_view own_machine = GetMachine(context_.self.node, context_.self.host);
  std::vector<Sample> samples;
  for (const auto& [key, source] : sources_) {
    if (source.sample && GetMachine(key.first, source.address.endpoint.host) != own_machine) {
      samples.push_back(*source.sample);
    }
  }
  return samples;
}

std::vector<OffsetRange> ClockMonitor::CollectExtrapolations() const {
  std::vector<OffsetRange> extrapolations;
  if (const auto own_ms = clock_.correction_ms()) extrapolations.push_back({*own_ms, *own_ms});
  for (const auto& [key, source] : sources_) {
    if (source.sample && source.sample->extrapolation) {
      extrapolations.push_back(*source.sample->extrapolation);
    }
  }
  return extrapolations;
}

std::vector<OffsetRange> ClockMonitor::CollectLastExtrapolations() const {
  std::vector<OffsetRange> extrapolations = CollectExtrapolations();
  if (!extrapolations.empty()) return extrapolations;
  if (const auto own_ms = clock_.last_correction_ms()) extrapolations.push_back({*own_ms, *own_ms});
  for (const auto& [key, source] : sources_) {
    if (source.sample && source.sample->last_extrapolation) {
      extrapolations.push_back(*source.sample->last_extrapolation);
    }
  }
  return extrapolations;
}

bool ClockMonitor::HasTwoExtrapolations() const {
  return clock_.correction_ms() &&
         std::ranges::any_of(CollectOtherMachinesSamples(),
                             [](const Sample& sample) { return sample.extrapolation.has_value(); });
}

std::multimap<std::string_view, ClockMonitor::Sample> ClockMonitor::CollectAllSamples() const {
  const auto make_range = [](int64_t offset_ms) { return OffsetRange{offset_ms, offset_ms}; };
  std::multimap<std::string_view, Sample> samples;
  samples.emplace(GetMachine(context_.self.node, context_.self.host),
                  Sample{.extrapolation = clock_.correction_ms().transform(make_range),
                         .last_extrapolation = clock_.last_correction_ms().transform(make_range),
                         .is_unobserved = is_unobserved_});
  for (const auto& [key, source] : sources_) {
    if (!source.sample) continue;
    samples.emplace(GetMachine(key.first, source.address.endpoint.host), *source.sample);
  }
  return samples;
}

bool ClockMonitor::IsContradicted(int64_t extrapolated_ms) const {
  const OffsetRange range{extrapolated_ms, extrapolated_ms};
  const auto is_distant = [&](const OffsetRange& other) {
    return other.GetDistance(range) > kMaxSuccessorErrorMillis;
  };
  // A machine whose copies have restarted has only its wall clock to contradict with.
  std::map<std::string_view, OffsetRange> wall_offsets;
  std::set<std::string_view> extrapolating_machines;
  for (const auto& [machine, sample] : CollectAllSamples()) {
    wall_offsets.emplace(machine, sample.wall_offset);
    if (!sample.extrapolation && !sample.last_extrapolation) continue;
    if (!sample.extrapolation && is_distant(*sample.last_extrapolation)) return true;
    extrapolating_machines.insert(machine);
  }
  return std::ranges::any_of(wall_offsets, [&](const auto& entry) {
    return !extrapolating_machines.contains(entry.first) && is_distant(entry.second);
  });
}

bool ClockMonitor::IsEtcdRefuted(int64_t offset_ms, int64_t etcd_offset_ms) const {
  const bool has_clock_stopped = std::ranges::any_of(sources_, [](const auto& entry) {
    return entry.second.sample && entry.second.stop_offset_ms != 0;
  });
  if (has_clock_stopped && etcd_offset_ms < offset_ms / 2) return true;
  const std::optional<int64_t> extrapolated_ms = FindCommonExtrapolation(CollectExtrapolations());
  return HasTwoExtrapolations() && extrapolated_ms && BreakClockTie(offset_ms, extrapolated_ms) &&
         std::abs(etcd_offset_ms - *extrapolated_ms) > ShardClock::kMaxAdjustmentMillis;
}

bool ClockMonitor::MustWaitForMember() const {
  return IsMemberPending() &&
         (runtime_.Now() - round_start_time_ < ShardClock::kCheckInterval ||
          CollectOffsets(/*includes_witnesses=*/false).empty() || !HasTwoExtrapolations() ||
          !FindCommonExtrapolation(CollectExtrapolations()));
}

void ClockMonitor::DecideCorrection() {
  const MonotonicTime now = runtime_.Now();
  is_unobserved_ |= clock_.correction_ms() && now - observation_time_ >= kMaxEvidenceAge;
  std::vector<int64_t> offsets_ms = CollectOffsets(/*includes_witnesses=*/true);
  const EtcdSample* etcd = FindMajorityCorrection(offsets_ms) ? nullptr : FindEtcdSample();
  if (etcd != nullptr && etcd->offset_ms &&
      (offsets_ms.empty() || !IsEtcdRefuted(offsets_ms.front(), *etcd->offset_ms))) {
    offsets_ms.push_back(*etcd->offset_ms);
  }
  if (const std::optional<int64_t> correction_ms = FindMajorityCorrection(offsets_ms)) {
    const bool is_outvoted = std::abs(*correction_ms) > kMaxClockErrorMillis;
    outvoted_since_ = is_outvoted ? std::min(outvoted_since_, now) : kNoDeadline;
    // The pending member may have the only monotonic clock that can reveal a step.
    if (!IsMemberPending() || !CollectExtrapolations().empty()) ProposeCorrection(*correction_ms);
  } else if (!MustWaitForMember()) {
    // Otherwise the other copy, after its pause or restart, would take this one as undisputed.
    if (is_disputed_ && !HasTwoExtrapolations()) clock_.DiscardExtrapolation();
    offsets_ms.empty() ? DecideWithoutVotes() : DecideTie(offsets_ms.front());
  }
  // An unobserved clock may have drifted, so it must not decide a later tie either.
  if (now - evidence_time_ >= kMaxEvidenceAge) clock_.DiscardExtrapolation();
  PublishVote();
  ReportUnconfirmedClock();
  ReportWrongClocks();
}

void ClockMonitor::DecideTie(int64_t offset_ms) {
  // Most clocks have left the extrapolated time, so it is no evidence for the one that shows it.
  // Clocks with a smaller offset agree, and can end the step.
  if (step_filter_.GetPendingStepMillis() != 0 && std::abs(offset_ms) > kMaxClockErrorMillis) {
    return clock_.RevokeConfirmation();
  }
  std::vector<OffsetRange> extrapolations = CollectExtrapolations();
  const std::optional<int64_t> extrapolated_ms = FindCommonExtrapolation(extrapolations);
  if (CollectOffsets(/*includes_witnesses=*/false).empty()) {
    // A witness and etcd report no extrapolation, and nothing shows that their clock has jumped.
    if (extrapolated_ms) extrapolations.push_back({offset_ms, offset_ms});
  } else if (extrapolated_ms && !HasTwoExtrapolations()) {
    is_disputed_ |= IsContradicted(*extrapolated_ms) ||
                    std::ranges::none_of(CollectAllSamples(), [](const auto& entry) {
                      return entry.second.extrapolation && !entry.second.is_unobserved;
                    });
  }
  // One machine's clocks may have drifted unobserved, so they decide only after etcd has failed to.
  if (!HasTwoExtrapolations() &&
      (is_disputed_ || (!clock_.is_confirmed() && FindEtcdSample() == nullptr))) {
    extrapolations.clear();
  }
  const std::optional<int64_t> correction_ms =
      BreakClockTie(offset_ms, FindCommonExtrapolation(extrapolations));
  if (!correction_ms) {
    is_disputed_ |= HasTwoExtrapolations() && !FindCommonExtrapolation(extrapolations);
    return clock_.RevokeConfirmation();
  }
  const std::optional<int64_t> last_ms = clock_.last_correction_ms();
  const bool would_follow_drift =
      *correction_ms == offset_ms && last_ms &&
      (clock_.is_confirmed() || std::abs(*last_ms - offset_ms) <= kMaxClockErrorMillis);
  ProposeCorrection(would_follow_drift ? *last_ms : *correction_ms);
}

// The machines that answer are too slow for a vote, have this host's clock, or are too old to
// report theirs.
void ClockMonitor::DecideWithoutVotes() {
  const std::optional<int64_t> extrapolated_ms = FindCommonExtrapolation(CollectExtrapolations());
  const std::vector<Sample> samples = CollectOtherMachinesSamples();
  for (const Sample& sample : samples) {
    if (!clock_.correction_ms()) return;
    if (const auto correction_ms =
            VerifyExtrapolation(sample.wall_offset, *clock_.correction_ms())) {
      return ProposeCorrection(*correction_ms);
    }
  }
  if (!samples.empty() || !HasSample() || !extrapolated_ms) return;
  if (std::abs(*extrapolated_ms) <= kClockToleranceMillis) {
    ProposeCorrection(0, /*is_observed=*/false);
  } else if (clock_.is_confirmed() || (FindEtcdSample() != nullptr && is_etcd_on_own_hosts_)) {
    ProposeCorrection(*extrapolated_ms, /*is_observed=*/false);
  }
}

void ClockMonitor::ProposeCorrection(int64_t correction_ms, bool is_observed) {
  // The copies on this host may have stood still too.
  if (!is_observed && clock_.is_contradicted()) return;
  if (!step_filter_.AcceptCorrection(correction_ms, CollectLastExtrapolations())) {
    return clock_.RevokeConfirmation();
  }
  clock_.Confirm(correction_ms);
  evidence_time_ = runtime_.Now();
  is_disputed_ = false;
  if (is_observed) {
    observation_time_ = evidence_time_;
    is_unobserved_ = false;
  }
  for (const auto& [key, source] : sources_) {
    if (source.sample && source.sample->expected_return) {
      step_filter_.AdoptExpectedClockReversal(*source.sample->expected_return, correction_ms);
    }
  }
}

void ClockMonitor::PublishVote() {
  clock_.set_max_offset_ms(FindMaxOffset());
  clock_.set_provisional(step_filter_.MayClocksReturn() ||
                         std::abs(clock_.correction_ms().value_or(0)) > kMaxClockErrorMillis);
  if (MustWaitForMember() || !HasSample()) return;
  uint64_t vote = clock_.requested_vote();
  bool has_remote_member = false;
  for (const auto& [key, source] : sources_) {
    if (source.IsWitness()) continue;
    if (source.sample) vote = std::min(vote, source.sample->vote);
    has_remote_member |= source.address.endpoint.host != context_.self.host;
  }
  // The copies on this host may have stood still too.
  uint64_t remote_vote = 0;
  for (const Sample& sample : CollectOtherMachinesSamples()) {
    remote_vote = std::max(remote_vote, sample.vote);
  }
  clock_.CompleteVote(has_remote_member ? std::min(vote, remote_vote) : vote);
  clock_.CompleteVote(FindMajorityVote());
}

uint64_t ClockMonitor::FindMajorityVote() const {
  if (!clock_.is_confirmed()) return 0;
  const std::string_view own_machine = GetMachine(context_.self.node, context_.self.host);
  std::map<std::string_view, uint64_t> votes_by_machine;
  for (const auto& [machine, sample] : CollectAllSamples()) {
    uint64_t& vote = votes_by_machine[machine];
    if (sample.wall_offset.GetMaxError(*clock_.correction_ms()) > kMaxClockErrorMillis) continue;
    vote = std::max(vote, machine == own_machine ? clock_.requested_vote() : sample.vote);
  }
  if (votes_by_machine.size() < 2) return 0;
  std::vector<uint64_t> votes;
  votes.reserve(votes_by_machine.size());
  for (const auto& [machine, vote] : votes_by_machine) votes.push_back(vote);
  std::ranges::sort(votes);
  return votes[(votes.size() - 1) / 2];
}

std::optional<int64_t> ClockMonitor::FindMaxOffset() const {
  if (clock_.is_confirmed()) return std::nullopt;
  const bool is_member_pending = IsMemberPending();
  if (is_member_pending && runtime_.Now() - round_start_time_ < ShardClock::kCheckInterval) {
    return std::nullopt;
  }
  const std::vector<Sample> samples = CollectOtherMachinesSamples();
  if (is_member_pending || samples.empty()) return kMaxClockReadingMillis;
  int64_t offset_ms = 0;
  for (const Sample& sample : samples) offset_ms = std::max(offset_ms, sample.wall_offset.max_ms);
  for (const OffsetRange& range : CollectLastExtrapolations()) {
    offset_ms = std::max(offset_ms, range.max_ms);
  }
  return offset_ms;
}

void ClockMonitor::ReportUnconfirmedClock() {
  if (clock_.is_confirmed()) confirmation_time_ = runtime_.Now();
  if (runtime_.Now() - confirmation_time_ < kUnconfirmedClockDelay || !HasSample()) {
    unconfirmed_clock_.Clear();
  } else if (const int64_t step_ms = step_filter_.GetPendingStepMillis(); step_ms != 0) {
    unconfirmed_clock_.Raise(fmt::format(
        "most clocks have stepped by {} ms; the shard follows within a minute unless they return",
        step_ms));
  } else if (CollectOffsets(/*includes_witnesses=*/true).empty() &&
             !CollectOtherMachinesSamples().empty()) {
    unconfirmed_clock_.Raise(
        "the round trips to the other machines are too long to compare clocks");
  } else {
    unconfirmed_clock_.Raise(
        "no other machine that answers agrees with this clock, and no third one can decide");
  }
}

void ClockMonitor::ReportWrongClocks() {
  if (!clock_.is_confirmed()) {
    context_.wrong_clocks.erase(context_.self.copy);
    return;
  }
  const int64_t correction_ms = *clock_.correction_ms();
  context_.wrong_clocks.clear();
  for (const auto& [key, source] : sources_) {
    if (!source.IsWitness() && !source.has_failed &&
        std::abs(source.previous_offset.FindNearest(correction_ms) - correction_ms) >
            kMaxSuccessorErrorMillis) {
      context_.wrong_clocks.insert(source.address.copy);
    }
  }
  if (std::abs(correction_ms) <= kMaxClockErrorMillis) {
    outvoted_since_ = kNoDeadline;
    wrong_clock_.Clear();
    return;
  }
  if (runtime_.Now() - kWrongClockDelay >= outvoted_since_) {
    context_.wrong_clocks.insert(context_.self.copy);
  }
  wrong_clock_.Raise(fmt::format("the clock of {} is {} ms {} the agreed time", context_.self.node,
                                 std::abs(correction_ms),
                                 correction_ms < 0 ? "ahead of" : "behind"));
}

}  // namespace pinkv
