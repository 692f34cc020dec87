#include "cluster/clock/clock_sampler.h"

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/membership/timeouts.h"
#include "cluster/metadata/failure_domains.h"

namespace pinkv {
namespace {

constexpr Duration kUnconfirmedPollInterval = 50ms;
constexpr Duration kPrimaryPollInterval = 200ms;
constexpr Duration kReplicaPollInterval = 1s;
// Each request to a witness opens a connection.
constexpr int kWitnessIntervalFactor = 5;
constexpr size_t kWitnessCount = 2;
constexpr Duration kWitnessReplacementInterval = 5s;

int64_t ClampReading(int64_t millis) {
  return std::clamp(millis, -kMaxClockReadingMillis, kMaxClockReadingMillis);
}

}  // namespace

ClockSampler::ClockSampler(CopyContext& context, WitnessQuery query_witness,
                           std::function<void()> on_poll_finished)
    : context_(context),
      runtime_(context.runtime),
      clock_(context.store.clock()),
      query_witness_(std::move(query_witness)),
      on_poll_finished_(std::move(on_poll_finished)),
      round_started_(runtime_) {}

void ClockSampler::UpdateMembers() {
  const ClusterView& view = *context_.cluster.view();
  const NodeLocation self = GetLocation(view, context_.self);
  has_single_host_ = std::ranges::all_of(view.nodes, [&](const auto& node) {
    const NodeRecord& record = node.second.record;
    return ShareDomain(FailureDomain::kHost, self, GetLocation(view, record)) ||
           (record.is_retired && record.is_down);
  });
  if (const auto shard = view.shards.find(context_.shard); shard != view.shards.end()) {
    const ShardRecord& record = shard->second.record;
    std::erase_if(sources_, [&](const auto& entry) {
      const Source& source = entry.second;
      const Member* member = record.FindMember(source.address.copy);
      return !source.IsWitness() &&
             (member == nullptr || member->GetPeerAddress() != source.address);
    });
    for (const Member& member : record.members) {
      if (member.node != context_.self.node) AddSource(member.node, member.GetPeerAddress());
    }
  }
  AssignMachines();
}

void ClockSampler::UpdateWitnesses() {
  const bool is_decided =
      FindMajorityCorrection(CollectOffsets(/*includes_witnesses=*/false)).has_value();
  const bool replaces_failed =
      !clock_.is_confirmed() || runtime_.Now() >= witness_replacement_time_;
  if (replaces_failed) witness_replacement_time_ = runtime_.Now() + kWitnessReplacementInterval;
  std::erase_if(sources_, [&](const auto& entry) {
    return entry.second.IsWitness() && (is_decided || (replaces_failed && entry.second.has_failed));
  });
  if (is_decided) return;
  const ClusterView& view = *context_.cluster.view();
  std::vector<NodeLocation> used_locations = {GetLocation(view, context_.self)};
  size_t witness_count = 0;
  for (const auto& [key, source] : sources_) {
    if (!source.IsWitness() && !source.sample) continue;
    used_locations.push_back(GetLocation(view, key.first, source.address.endpoint.host));
    if (source.IsWitness()) ++witness_count;
  }
  std::vector<const NodeRecord*> candidates;
  for (const auto& [name, node] : view.nodes) {
    if (!node.record.is_down) candidates.push_back(&node.record);
  }
  while (witness_count < kWitnessCount && !candidates.empty()) {
    std::swap(candidates[runtime_.GetRandom() % candidates.size()], candidates.back());
    const NodeRecord& node = *candidates.back();
    candidates.pop_back();
    const NodeLocation location = GetLocation(view, node);
    const auto shares_clock = [&](const NodeLocation& used) {
      return ShareMachine(location, used);
    };
    if (std::ranges::any_of(used_locations, shares_clock)) continue;
    used_locations.push_back(location);
    AddSource(node.name, {.endpoint = node.seed_endpoint});
    ++witness_count;
  }
  AssignMachines();
}

void ClockSampler::AddSource(const std::string& node, const PeerAddress& address) {
  const SourceKey key(node, address.copy);
  const auto [entry, is_new] = sources_.try_emplace(key, runtime_, address);
  if (is_new) entry->second.scope.Spawn(PollSource(entry->second));
}

bool ClockSampler::ShareMachine(const NodeLocation& left, const NodeLocation& right) const {
  return has_single_host_ ? left.node == right.node
                          : ShareDomain(FailureDomain::kHost, left, right);
}

void ClockSampler::AssignMachines() {
  const ClusterView& view = *context_.cluster.view();
  std::vector<NodeLocation> locations = {GetLocation(view, context_.self)};
  for (auto& [key, source] : sources_) {
    const NodeLocation location = GetLocation(view, key.first, source.address.endpoint.host);
    locations.push_back(location);
    source.machine = std::ranges::find_if(locations, [&](const NodeLocation& other) {
                       return ShareMachine(location, other);
                     })->node;
    source.is_on_other_host = !ShareDomain(FailureDomain::kHost, location, locations.front());
  }
}

Task<> ClockSampler::PollSource(Source& source) {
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
    on_poll_finished_();
    if (source.IsWitness() || source.has_failed) {
      co_await round_started_.WaitFor(GetPollInterval(source));
    } else if (vote == clock_.requested_vote()) {
      co_await clock_.vote_requested().WaitFor(GetPollInterval(source));
    }
  }
}

Task<Result<ClockReading>> ClockSampler::QuerySource(Source& source) {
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

void ClockSampler::RecordReading(Source& source, const ClockReading& reading,
                                 UnixMillis request_time, uint64_t vote) {
  const UnixMillis wall_time = ClampReading(reading.wall_time);
  const UnixMillis reply_time = std::max(request_time, runtime_.GetUnixTime());
  const OffsetRange offset{wall_time - reply_time, wall_time - request_time};
  ClockSample sample{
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
}

Duration ClockSampler::GetPollInterval(const Source& source) const {
  const bool is_urgent = context_.store.is_writing() || clock_.correction_ms() != 0;
  const Duration interval = !clock_.is_confirmed() ? kUnconfirmedPollInterval
                            : is_urgent            ? kPrimaryPollInterval
                                                   : kReplicaPollInterval;
  return source.IsWitness() ? kWitnessIntervalFactor * interval : interval;
}

uint64_t ClockSampler::UpdateRound() {
  clock_.CheckContinuity();
  if (std::exchange(discontinuity_count_, clock_.discontinuity_count()) != discontinuity_count_) {
    StartRound();
  }
  return round_;
}

void ClockSampler::StartRound() {
  ++round_;
  round_start_time_ = runtime_.Now();
  for (auto& [key, source] : sources_) source.sample.reset();
  round_started_.NotifyAll();
  clock_.vote_requested().NotifyAll();
}

std::vector<int64_t> ClockSampler::CollectOffsets(bool includes_witnesses) const {
  std::set<std::string_view> machines = {own_machine()};
  std::vector<int64_t> offsets_ms;
  for (const auto& [key, source] : sources_) {
    if (!source.sample || (source.IsWitness() && !includes_witnesses)) continue;
    const std::optional<int64_t> offset_ms = EstimateOffset(source.sample->wall_offset);
    if (offset_ms && machines.insert(source.machine).second) {
      offsets_ms.push_back(*offset_ms);
    }
  }
  return offsets_ms;
}

bool ClockSampler::HasSample() const {
  return std::ranges::any_of(sources_,
                             [](const auto& entry) { return entry.second.sample.has_value(); });
}

bool ClockSampler::IsMemberPending() const {
  return std::ranges::any_of(sources_, [](const auto& entry) {
    return !entry.second.IsWitness() && !entry.second.sample && !entry.second.has_failed;
  });
}

std::vector<ClockSample> ClockSampler::CollectOtherMachinesSamples() const {
  std::vector<ClockSample> samples;
  for (const auto& [key, source] : sources_) {
    if (source.sample && source.machine != own_machine()) {
      samples.push_back(*source.sample);
    }
  }
  return samples;
}

std::vector<OffsetRange> ClockSampler::CollectExtrapolations() const {
  std::vector<OffsetRange> extrapolations;
  if (const auto own_ms = clock_.correction_ms()) extrapolations.push_back({*own_ms, *own_ms});
  for (const auto& [key, source] : sources_) {
    if (source.sample && source.sample->extrapolation) {
      extrapolations.push_back(*source.sample->extrapolation);
    }
  }
  return extrapolations;
}

std::vector<OffsetRange> ClockSampler::CollectLastExtrapolations() const {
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

bool ClockSampler::HasTwoExtrapolations() const {
  return clock_.correction_ms() &&
         std::ranges::any_of(CollectOtherMachinesSamples(), [](const ClockSample& sample) {
           return sample.extrapolation.has_value();
         });
}

std::multimap<std::string_view, ClockSample> ClockSampler::CollectAllSamples(
    bool is_unobserved) const {
  const auto make_range = [](int64_t offset_ms) { return OffsetRange{offset_ms, offset_ms}; };
  std::multimap<std::string_view, ClockSample> samples;
  samples.emplace(
      own_machine(),
      ClockSample{.extrapolation = clock_.correction_ms().transform(make_range),
                  .last_extrapolation = clock_.last_correction_ms().transform(make_range),
                  .is_unobserved = is_unobserved});
  for (const auto& [key, source] : sources_) {
    if (!source.sample) continue;
    samples.emplace(source.machine, *source.sample);
  }
  return samples;
}

}  // namespace pinkv
