#include "load/register_model.h"

#include <algorithm>

#include "base/check.h"
#include "base/serialization.h"

namespace pinkv::bench {
namespace {

Verdict RejectObservation(const Observation& observation, uint32_t start_time) {
  std::string state = observation.is_present ? "presence" : "absence";
  if (observation.version) state = fmt::format("version {}", *observation.version);
  return MakeStaleAnswer(1, "{} is not possible at logical time {}", state, start_time);
}

}  // namespace

bool RegisterModel::History::Observe(const Observation& observation, uint32_t start_time,
                                     uint32_t now) {
  absl::InlinedVector<Version, 2> matches;
  const size_t match_limit = observation.version ? 1 : 2;
  const auto consider = [&](const Version& version) {
    if (version.number != start_time && version.Matches(observation)) matches.push_back(version);
  };
  for (const Version& version : candidates) {
    if (matches.size() == match_limit) break;
    consider(version);
  }
  for (auto entry = overwritten.rbegin(); entry != overwritten.rend(); ++entry) {
    if (matches.size() == match_limit || entry->recorded_at < start_time) break;
    if (entry->overwritten_by > start_time) consider(entry->version);
  }
  // A reply that fits several versions says nothing about their order.
  if (matches.size() == 1) Confirm(matches.front(), start_time, now);
  return !matches.empty();
}

void RegisterModel::History::Confirm(Version version, uint32_t start_time, uint32_t now) {
  version.effective_by = std::min(version.effective_by, now);
  const uint32_t current_after = std::max(start_time, version.number);
  size_t kept_count = 0;
  for (const Version& other : candidates) {
    if (other.number == version.number) {
      candidates[kept_count++] = version;
    } else if (other.effective_by < current_after) {
      overwritten.push_back({other, version.effective_by, now});
    } else {
      candidates[kept_count++] = other;
    }
  }
  candidates.resize(kept_count);
}

Verdict RegisterModel::History::FinishWrite(uint32_t start_time, Outcome outcome, uint32_t now) {
  const auto written = std::ranges::find(candidates, start_time, &Version::number);
  const bool is_candidate = written != candidates.end();
  if (outcome == Outcome::kAcknowledged && is_candidate) Confirm(*written, start_time, now);
  if (outcome == Outcome::kRefused) {
    if (!is_candidate || written->effective_by != kNever) {
      return MakeWrongAnswer("version {} was refused, but another reply showed it", start_time);
    }
    candidates.erase(written);
  }
  return {};
}

void RegisterModel::History::Prune(uint32_t finished_start_time, const Register& state) {
  if (finished_start_time <= prune_time) --older_pending_count;
  if (older_pending_count > 0) return;
  overwritten.erase(
      overwritten.begin(),
      std::ranges::upper_bound(overwritten, prune_time, {}, &OverwrittenVersion::recorded_at));
  prune_time = state.clock;
  older_pending_count = state.pending_count;
}

uint32_t RegisterModel::BeginAccess(uint64_t id, Access access) {
  const auto guard = histories_.Lock(id);
  Register& state = registers_[id];
  ++state.pending_count;
  const uint32_t now = ++state.clock;
  PINKV_CHECK(now < kNever - state.pending_count, "logical clock of register {} overflowed", id);
  if (access == Access::kRead) return now;

  const auto [entry, is_new] = guard.state.try_emplace(id);
  History& history = entry->second;
  if (is_new) history.candidates.push_back({state.version, state.is_present, 0});
  history.candidates.push_back({now, access == Access::kStore, kNever});
  return now;
}

Verdict RegisterModel::FinishAccess(uint64_t id, Access access, uint32_t start_time,
                                    Outcome outcome, std::optional<Observation> observation) {
  const auto guard = histories_.Lock(id);
  Register& state = registers_[id];
  --state.pending_count;
  const uint32_t now = ++state.clock;
  const auto entry = guard.state.find(id);
  if (entry == guard.state.end()) {
    if (!observation || Version{state.version, state.is_present}.Matches(*observation)) return {};
    return RejectObservation(*observation, start_time);
  }

  History& history = entry->second;
  Verdict verdict;
  if (observation && !history.Observe(*observation, start_time, now)) {
    verdict = RejectObservation(*observation, start_time);
  }
  if (access != Access::kRead) MergeVerdict(verdict, history.FinishWrite(start_time, outcome, now));
  if (state.pending_count == 0 && history.candidates.size() == 1) {
    state.version = history.candidates.front().number;
    state.is_present = history.candidates.front().is_present;
    guard.state.erase(entry);
  } else {
    history.Prune(start_time, state);
  }
  return verdict;
}

void RegisterModel::EncodeTo(std::string& output) const {
  for (uint64_t id = 0; id < registers_.size(); ++id) {
    const auto guard = histories_.Lock(id);
    std::vector<Version> candidates;
    if (const auto entry = guard.state.find(id); entry != guard.state.end()) {
      candidates.assign(entry->second.candidates.begin(), entry->second.candidates.end());
    }
    EncodeValue(output, std::tie(registers_[id], candidates));
  }
}

void RegisterModel::DecodeFrom(ByteReader& reader) {
  for (uint64_t id = 0; id < registers_.size(); ++id) {
    std::vector<Version> candidates;
    DecodeValue(reader, registers_[id]);
    DecodeValue(reader, candidates);
    if (candidates.empty()) continue;
    histories_.Lock(id).state[id].candidates.assign(candidates.begin(), candidates.end());
  }
}

}  // namespace pinkv::bench
