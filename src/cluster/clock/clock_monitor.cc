#include "cluster/clock/clock_monitor.h"

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>
#include <utility>

#include "cluster/clock/clock_messages.h"

namespace pinkv {
namespace {

// How long witnesses may take to decide before one machine's clocks do.
constexpr Duration kWitnessTimeout = 3 * ShardClock::kCheckInterval;
// Bounds the drift that goes unnoticed. It exceeds a poll interval plus kPeerTimeout.
constexpr Duration kMaxEvidenceAge = 4s;
constexpr Duration kIdleConnectionTimeout = 10s;
// Clocks that all jump do so at slightly different times, which is no reason for a handover.
constexpr Duration kWrongClockDelay = 400ms;
constexpr Duration kUnconfirmedClockDelay = 3s;
// Less than kMaxClockErrorMillis, so that a successor does not hand over in turn.
constexpr int64_t kMaxSuccessorErrorMillis = 400;

}  // namespace

ClockMonitor::ClockMonitor(CopyContext& context, ClockSampler::WitnessQuery query_witness)
    : context_(context),
      runtime_(context.runtime),
      clock_(context.store.clock()),
      wrong_clock_(context.store.conditions(), "wrong_clock", Severity::kWarning),
      unconfirmed_clock_(context.store.conditions(), "unconfirmed_clock", Severity::kUnhealthy),
      confirmation_time_(runtime_.Now()),
      step_filter_(runtime_),
      sampler_(context, std::move(query_witness), [this] { DecideCorrection(); }),
      scope_(runtime_) {
  clock_.RequireAgreement();
  scope_.Spawn(Run());
  scope_.Spawn(context.peers.Serve(PeerService::kClock,
                                   std::bind_front(&ClockMonitor::AnswerRequests, this)));
}

Task<> ClockMonitor::Run() {
  MonotonicTime check_time = runtime_.Now() + ShardClock::kCheckInterval;
  const auto watch_members = [&]() -> Task<> {
    while (true) {
      sampler_.UpdateMembers();
      co_await context_.cluster.changed().Wait();
    }
  };
  TaskScope scope(runtime_);
  scope.Spawn(watch_members());
  while (true) {
    co_await clock_.changed().Wait(check_time);
    sampler_.UpdateRound();
    if (runtime_.Now() < check_time) continue;
    check_time = runtime_.Now() + ShardClock::kCheckInterval;
    sampler_.UpdateWitnesses();
    DecideCorrection();
  }
}

Task<> ClockMonitor::AnswerRequests(std::unique_ptr<PeerConnection> connection) {
  while (
      co_await WithTimeout(runtime_, kIdleConnectionTimeout, connection->Receive<ClockRequest>())) {
    sampler_.UpdateRound();
    co_await connection->Reply<ClockReading>(
        ClockReading{.wall_time = runtime_.GetUnixTime(),
                     .correction_ms = clock_.correction_ms(),
                     .last_correction_ms = clock_.last_correction_ms(),
                     .expected_return = step_filter_.GetExpectedClockReversal(),
                     .is_unobserved = is_unobserved_});
  }
}

bool ClockMonitor::IsContradicted(int64_t extrapolated_ms) const {
  const OffsetRange range{extrapolated_ms, extrapolated_ms};
  const auto is_distant = [&](const OffsetRange& other) {
    return other.GetDistance(range) > kMaxSuccessorErrorMillis;
  };
  // A machine whose copies have restarted has only its wall clock to contradict with.
  std::map<std::string_view, OffsetRange> wall_offsets;
  std::set<std::string_view> extrapolating_machines;
  for (const auto& [machine, sample] : sampler_.CollectAllSamples(is_unobserved_)) {
    wall_offsets.emplace(machine, sample.wall_offset);
    if (!sample.extrapolation && !sample.last_extrapolation) continue;
    if (!sample.extrapolation && is_distant(*sample.last_extrapolation)) return true;
    extrapolating_machines.insert(machine);
  }
  return std::ranges::any_of(wall_offsets, [&](const auto& entry) {
    return !extrapolating_machines.contains(entry.first) && is_distant(entry.second);
  });
}

bool ClockMonitor::MustWaitForMember() const {
  return sampler_.IsMemberPending() &&
         (runtime_.Now() - sampler_.round_start_time() < ShardClock::kCheckInterval ||
          sampler_.CollectOffsets(/*includes_witnesses=*/false).empty() ||
          !sampler_.HasTwoExtrapolations() ||
          !FindCommonExtrapolation(sampler_.CollectExtrapolations()));
}

void ClockMonitor::UpdateWitnessDeadline(const std::vector<int64_t>& offsets_ms) {
  const bool needs_witness =
      !FindMajorityCorrection(offsets_ms) && !sampler_.IsMemberPending() && sampler_.HasSample();
  witness_deadline_ =
      needs_witness ? std::min(witness_deadline_, runtime_.Now() + kWitnessTimeout) : kNoDeadline;
}

bool ClockMonitor::HaveWitnessesFailed() const {
  return runtime_.Now() >=
         std::max(witness_deadline_, sampler_.round_start_time() + kWitnessTimeout);
}

bool ClockMonitor::HasVoterOnOtherHost() const {
  const ClusterView& view = *context_.cluster.view();
  const auto shard = view.shards.find(context_.shard);
  if (shard == view.shards.end()) return false;
  return std::ranges::any_of(sampler_.sources(), [&](const auto& entry) {
    const Member* member = shard->second.record.FindMember(entry.second.address.copy);
    return entry.second.is_on_other_host && member != nullptr && member->is_voter;
  });
}

void ClockMonitor::DecideCorrection() {
  const MonotonicTime now = runtime_.Now();
  is_unobserved_ |= clock_.correction_ms() && now - observation_time_ >= kMaxEvidenceAge;
  const std::vector<int64_t> offsets_ms = sampler_.CollectOffsets(/*includes_witnesses=*/true);
  UpdateWitnessDeadline(offsets_ms);
  if (const std::optional<int64_t> correction_ms = FindMajorityCorrection(offsets_ms)) {
    const bool is_outvoted = std::abs(*correction_ms) > kMaxClockErrorMillis;
    outvoted_since_ = is_outvoted ? std::min(outvoted_since_, now) : kNoDeadline;
    // The pending member may have the only monotonic clock that can reveal a step.
    if (!sampler_.IsMemberPending() || !sampler_.CollectExtrapolations().empty())
      ProposeCorrection(*correction_ms);
  } else if (!MustWaitForMember()) {
    // Otherwise the other copy, after its pause or restart, would take this one as undisputed.
    if (is_disputed_ && !sampler_.HasTwoExtrapolations()) clock_.DiscardExtrapolation();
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
  std::vector<OffsetRange> extrapolations = sampler_.CollectExtrapolations();
  const std::optional<int64_t> extrapolated_ms = FindCommonExtrapolation(extrapolations);
  if (sampler_.CollectOffsets(/*includes_witnesses=*/false).empty()) {
    // A witness reports no extrapolation, and nothing shows that its clock has jumped.
    if (extrapolated_ms) extrapolations.push_back({offset_ms, offset_ms});
  } else if (extrapolated_ms && !sampler_.HasTwoExtrapolations()) {
    is_disputed_ |=
        IsContradicted(*extrapolated_ms) ||
        std::ranges::none_of(sampler_.CollectAllSamples(is_unobserved_), [](const auto& entry) {
          return entry.second.extrapolation && !entry.second.is_unobserved;
        });
  }
  // One machine's clocks may have drifted unobserved, so they decide only after the witnesses have
  // failed to.
  if (!sampler_.HasTwoExtrapolations() &&
      (is_disputed_ || (!clock_.is_confirmed() && !HaveWitnessesFailed()))) {
    extrapolations.clear();
  }
  const std::optional<int64_t> correction_ms =
      BreakClockTie(offset_ms, FindCommonExtrapolation(extrapolations));
  if (!correction_ms) {
    is_disputed_ |= sampler_.HasTwoExtrapolations() && !FindCommonExtrapolation(extrapolations);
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
  const std::optional<int64_t> extrapolated_ms =
      FindCommonExtrapolation(sampler_.CollectExtrapolations());
  const std::vector<ClockSample> samples = sampler_.CollectOtherMachinesSamples();
  for (const ClockSample& sample : samples) {
    if (!clock_.correction_ms()) return;
    if (const auto correction_ms =
            VerifyExtrapolation(sample.wall_offset, *clock_.correction_ms())) {
      return ProposeCorrection(*correction_ms);
    }
  }
  if (!samples.empty() || !sampler_.HasSample() || !extrapolated_ms) return;
  if (std::abs(*extrapolated_ms) <= kClockToleranceMillis) {
    ProposeCorrection(0, /*is_observed=*/false);
  } else if (clock_.is_confirmed() || HaveWitnessesFailed()) {
    ProposeCorrection(*extrapolated_ms, /*is_observed=*/false);
  }
}

void ClockMonitor::ProposeCorrection(int64_t correction_ms, bool is_observed) {
  // The copies on this host may have stood still too.
  if (!is_observed && clock_.is_contradicted()) return;
  if (!step_filter_.AcceptCorrection(correction_ms, sampler_.CollectLastExtrapolations())) {
    return clock_.RevokeConfirmation();
  }
  clock_.Confirm(correction_ms);
  evidence_time_ = runtime_.Now();
  is_disputed_ = false;
  if (is_observed) {
    observation_time_ = evidence_time_;
    is_unobserved_ = false;
  } else if (evidence_time_ - observation_time_ >= kMaxEvidenceAge && HasVoterOnOtherHost()) {
    // That voter's return would commit the times that were logged meanwhile, with their drift.
    // The extrapolation remains, for the restarted copies on this host and for a later tie.
    clock_.RevokeConfirmation();
  }
  for (const auto& [key, source] : sampler_.sources()) {
    if (source.sample && source.sample->expected_return) {
      step_filter_.AdoptExpectedClockReversal(*source.sample->expected_return, correction_ms);
    }
  }
}

void ClockMonitor::PublishVote() {
  clock_.set_max_offset_ms(FindMaxOffset());
  clock_.set_provisional(step_filter_.MayClocksReturn() ||
                         std::abs(clock_.correction_ms().value_or(0)) > kMaxClockErrorMillis);
  if (MustWaitForMember() || !sampler_.HasSample()) return;
  uint64_t vote = clock_.requested_vote();
  bool has_remote_member = false;
  for (const auto& [key, source] : sampler_.sources()) {
    if (source.IsWitness()) continue;
    if (source.sample) vote = std::min(vote, source.sample->vote);
    has_remote_member |= source.is_on_other_host;
  }
  // The copies on this host may have stood still too.
  uint64_t remote_vote = 0;
  for (const ClockSample& sample : sampler_.CollectOtherMachinesSamples()) {
    remote_vote = std::max(remote_vote, sample.vote);
  }
  clock_.CompleteVote(has_remote_member ? std::min(vote, remote_vote) : vote);
  clock_.CompleteVote(FindMajorityVote());
}

uint64_t ClockMonitor::FindMajorityVote() const {
  if (!clock_.is_confirmed()) return 0;
  const std::string_view own_machine = sampler_.own_machine();
  std::map<std::string_view, uint64_t> votes_by_machine;
  for (const auto& [machine, sample] : sampler_.CollectAllSamples(is_unobserved_)) {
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
  const bool is_member_pending = sampler_.IsMemberPending();
  if (is_member_pending &&
      runtime_.Now() - sampler_.round_start_time() < ShardClock::kCheckInterval) {
    return std::nullopt;
  }
  const std::vector<ClockSample> samples = sampler_.CollectOtherMachinesSamples();
  if (is_member_pending || samples.empty()) return kMaxClockReadingMillis;
  int64_t offset_ms = 0;
  for (const ClockSample& sample : samples)
    offset_ms = std::max(offset_ms, sample.wall_offset.max_ms);
  for (const OffsetRange& range : sampler_.CollectLastExtrapolations()) {
    offset_ms = std::max(offset_ms, range.max_ms);
  }
  return offset_ms;
}

void ClockMonitor::ReportUnconfirmedClock() {
  if (clock_.is_confirmed()) confirmation_time_ = runtime_.Now();
  if (runtime_.Now() - confirmation_time_ < kUnconfirmedClockDelay || !sampler_.HasSample()) {
    unconfirmed_clock_.Clear();
  } else if (const int64_t step_ms = step_filter_.GetPendingStepMillis(); step_ms != 0) {
    unconfirmed_clock_.Raise(fmt::format(
        "most clocks have stepped by {} ms; the shard follows within a minute unless they return",
        step_ms));
  } else if (sampler_.CollectOffsets(/*includes_witnesses=*/true).empty() &&
             !sampler_.CollectOtherMachinesSamples().empty()) {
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
  for (const auto& [key, source] : sampler_.sources()) {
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
