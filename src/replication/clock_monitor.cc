#include "replication/clock_monitor.h"

#include <algorithm>
#include <cstdlib>

#include "replication/clock_vote.h"
#include "replication/timeouts.h"

namespace pinkv {
namespace {

// A reading is uncertain by its round trip, so a slower one is discarded.
constexpr UnixMillis kMaxRoundTripMillis = 300;
constexpr Duration kUnconfirmedPollInterval = 50ms;
constexpr Duration kPrimaryPollInterval = 200ms;
constexpr Duration kReplicaPollInterval = 1s;
// Each request to a witness opens a connection.
constexpr int kWitnessIntervalFactor = 5;
constexpr size_t kWitnessCount = 2;
constexpr Duration kWitnessReplacementInterval = 5s;
// etcd reports whole seconds, so it is asked until the answers have located the start of one.
constexpr Duration kEtcdPollInterval = 100ms;
constexpr int kMaxEtcdPollCount = 30;
constexpr Duration kEtcdDelay = 3 * ShardClock::kCheckInterval;
constexpr Duration kIdleConnectionTimeout = 10s;
// Clocks that all jump do so at slightly different times, which is no reason for a handover.
constexpr Duration kWrongClockDelay = 400ms;
constexpr Duration kUnconfirmedClockDelay = 3s;
// Less than kMaxClockErrorMillis, so that a successor does not hand over in turn.
constexpr int64_t kMaxSuccessorErrorMillis = 400;
// Keeps the arithmetic on a peer's numbers from overflowing.
constexpr int64_t kMaxReadingMillis = int64_t{1} << 56;

int64_t ClampReading(int64_t millis) {
  return std::clamp(millis, -kMaxReadingMillis, kMaxReadingMillis);
}

}  // namespace

ClockMonitor::ClockMonitor(CopyContext& context, WitnessQuery query_witness)
    : context_(context),
      runtime_(context.runtime),
      clock_(context.store.clock()),
      query_witness_(std::move(query_witness)),
      wrong_clock_(context.store.conditions(), "wrong_clock", Severity::kWarning),
      unconfirmed_clock_(context.store.conditions(), "unconfirmed_clock", Severity::kUnhealthy),
      round_started_(runtime_),
      confirmation_time_(runtime_.Now()),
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
    clock_.CheckContinuity();
    co_await connection->Reply<ClockReading>(
        ClockReading{runtime_.GetUnixTime(), clock_.correction_ms()});
  }
}

void ClockMonitor::UpdateMembers() {
  const ClusterView& view = *context_.cluster.view();
  has_single_host_ = std::ranges::all_of(view.nodes, [&](const auto& node) {
    return node.second.record.seed_endpoint.host == context_.self.host;
  });
  has_older_nodes_ = has_older_nodes_ && !view.SupportsFormatLevel(kVersion03FormatLevel);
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
    const UnixMillis request_time = runtime_.GetUnixTime();
    const auto reading = co_await WithTimeout(runtime_, kPeerTimeout, QuerySource(source));
    if (!reading) source.connection.reset();
    if (UpdateRound() != round) continue;
    source.sample.reset();
    source.has_failed = !reading || runtime_.GetUnixTime() - request_time > kMaxRoundTripMillis;
    if (!source.has_failed) RecordReading(source, *reading, request_time);
    DecideCorrection();
    co_await round_started_.WaitFor(GetPollInterval(source));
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
                                 UnixMillis request_time) {
  // The clock was read between the request and now. Of those offsets, the smallest is assumed.
  const UnixMillis wall_time = ClampReading(reading.wall_time);
  const UnixMillis reply_time = std::max(request_time, runtime_.GetUnixTime());
  Sample sample{.offset_ms =
                    std::clamp<int64_t>(0, wall_time - reply_time, wall_time - request_time)};
  if (reading.correction_ms) {
    sample.agreed_offset_ms = sample.offset_ms + ClampReading(*reading.correction_ms);
  }
  const int64_t previous_offset_ms = std::exchange(source.previous_offset_ms, sample.offset_ms);
  if (std::abs(sample.offset_ms - previous_offset_ms) > kMaxClockErrorMillis) StartRound();
  source.sample = sample;
}

Task<> ClockMonitor::ConsultEtcd() {
  while (true) {
    while (clock_.is_confirmed()) co_await clock_.changed().Wait();
    co_await runtime_.Sleep(kEtcdDelay);
    if (clock_.is_confirmed() || !MayHaveQuorum()) continue;
    const uint64_t round = UpdateRound();
    const Result<int64_t> offset_ms = co_await MeasureEtcdOffset();
    is_etcd_on_own_hosts_ = !offset_ms && offset_ms.error().code == ErrorCode::kNotFound;
    if (!offset_ms || UpdateRound() != round || clock_.is_confirmed()) continue;
    runtime_.ReachProbe("clock.etcd_answered");
    DecideCorrection(*offset_ms);
  }
}

Task<Result<int64_t>> ClockMonitor::MeasureEtcdOffset() {
  std::set<std::string> used_hosts;
  if (!has_single_host_) {
    used_hosts = {context_.self.host, "localhost", "127.0.0.1", "::1"};
    for (const auto& [key, source] : sources_) {
      if (source.sample) used_hosts.insert(source.address.endpoint.host);
    }
  }
  int64_t min_offset_ms = -kMaxReadingMillis;
  int64_t max_offset_ms = kMaxReadingMillis;
  for (int count = 0; count < kMaxEtcdPollCount; ++count) {
    const UnixMillis request_time = runtime_.GetUnixTime();
    CO_ASSIGN_OR_RETURN(const UnixMillis time,
                        co_await context_.metadata.FetchServerTime(used_hosts));
    min_offset_ms = std::max(min_offset_ms, time - runtime_.GetUnixTime());
    max_offset_ms = std::min(max_offset_ms, time + 1000 - request_time);
    if (min_offset_ms > max_offset_ms) break;
    if (max_offset_ms - min_offset_ms <= kMaxRoundTripMillis) {
      co_return std::clamp<int64_t>(0, min_offset_ms, max_offset_ms);
    }
    co_await runtime_.Sleep(kEtcdPollInterval);
  }
  co_return MakeError(ErrorCode::kUnavailable, "etcd's answers are too slow or inconsistent");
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
    StartRound();
  }
  return round_;
}

void ClockMonitor::StartRound() {
  ++round_;
  for (auto& [key, source] : sources_) source.sample.reset();
  round_started_.NotifyAll();
}

std::string_view ClockMonitor::GetMachine(std::string_view node, std::string_view host) const {
  return has_single_host_ ? node : host;
}

std::vector<int64_t> ClockMonitor::CollectOffsets(bool includes_witnesses) const {
  std::set<std::string_view> machines = {GetMachine(context_.self.node, context_.self.host)};
  std::vector<int64_t> offsets_ms;
  for (const auto& [key, source] : sources_) {
    if (source.sample && (includes_witnesses || !source.IsWitness()) &&
        machines.insert(GetMachine(key.first, source.address.endpoint.host)).second) {
      offsets_ms.push_back(source.sample->offset_ms);
    }
  }
  return offsets_ms;
}

bool ClockMonitor::MayHaveQuorum() const {
  const auto may_answer = [](const auto& entry) {
    return !entry.second.IsWitness() && !entry.second.has_failed;
  };
  return HasSample() || (has_older_nodes_ && std::ranges::none_of(sources_, may_answer));
}

bool ClockMonitor::HasSample() const {
  return std::ranges::any_of(sources_,
                             [](const auto& entry) { return entry.second.sample.has_value(); });
}

// A monotonic clock may have stopped for a while, so the latest extrapolation is the best.
std::optional<int64_t> ClockMonitor::ExtrapolateAgreedOffset() const {
  std::optional<int64_t> offset_ms = clock_.correction_ms();
  for (const auto& [key, source] : sources_) {
    if (source.sample) offset_ms = std::max(offset_ms, source.sample->agreed_offset_ms);
  }
  return offset_ms;
}

// The members that answer have this host's clock, or are too old to report theirs.
std::optional<int64_t> ClockMonitor::DecideWithoutOtherMachines() const {
  const std::optional<int64_t> extrapolated_ms = ExtrapolateAgreedOffset();
  const bool is_plausible =
      extrapolated_ms ? std::abs(*extrapolated_ms) <= kClockToleranceMillis : !HasSample();
  if (is_plausible) return 0;
  return is_etcd_on_own_hosts_ ? std::optional(extrapolated_ms.value_or(0)) : std::nullopt;
}

void ClockMonitor::DecideCorrection(std::optional<int64_t> etcd_offset_ms) {
  const MonotonicTime now = runtime_.Now();
  std::vector<int64_t> offsets_ms = CollectOffsets(/*includes_witnesses=*/true);
  if (etcd_offset_ms) offsets_ms.push_back(*etcd_offset_ms);
  std::optional<int64_t> correction_ms = FindMajorityCorrection(offsets_ms);
  if (correction_ms) {
    const bool is_outvoted = std::abs(*correction_ms) > kMaxClockErrorMillis;
    outvoted_since_ = is_outvoted ? std::min(outvoted_since_, now) : kNoDeadline;
  } else if (!offsets_ms.empty()) {
    correction_ms = BreakClockTie(offsets_ms.front(), ExtrapolateAgreedOffset());
  } else if (!clock_.is_confirmed() && MayHaveQuorum()) {
    correction_ms = DecideWithoutOtherMachines();
  }
  if (correction_ms) clock_.Confirm(*correction_ms);
  if (clock_.is_confirmed()) confirmation_time_ = now;
  if (now - confirmation_time_ >= kUnconfirmedClockDelay && MayHaveQuorum()) {
    unconfirmed_clock_.Raise(
        "no other machine that answers agrees with this clock, and no third one can decide");
  } else {
    unconfirmed_clock_.Clear();
  }
  ReportWrongClocks();
}

void ClockMonitor::ReportWrongClocks() {
  if (!clock_.is_confirmed()) return;
  const int64_t correction_ms = *clock_.correction_ms();
  context_.wrong_clocks.clear();
  for (const auto& [key, source] : sources_) {
    if (!source.IsWitness() && !source.has_failed &&
        std::abs(source.previous_offset_ms - correction_ms) > kMaxSuccessorErrorMillis) {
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
