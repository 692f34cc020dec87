#include "load/counter_model.h"

#include "base/check.h"
#include "base/result.h"

namespace pinkv::bench {

uint32_t CounterModel::GetLowerBound(uint32_t id) const {
  const auto guard = unclaimed_results_.Lock(id);
  return counters_[id].GetLowerBound();
}

Verdict CounterModel::CheckRead(uint32_t id, uint32_t lower_bound, int64_t value) {
  const auto guard = unclaimed_results_.Lock(id);
  Verdict verdict = CheckBounds(id, lower_bound, value);
  if (verdict) RaiseHighestSeen(id, value, guard.state);
  return verdict;
}

uint32_t CounterModel::BeginIncrement(uint32_t id) {
  const auto guard = unclaimed_results_.Lock(id);
  const uint32_t sent_count = ++counters_[id].sent_count;
  PINKV_CHECK(sent_count != 0, "sent_count of counter {} overflowed", id);
  return counters_[id].GetLowerBound();
}

Verdict CounterModel::FinishIncrement(uint32_t id, uint32_t lower_bound, Outcome outcome,
                                      int64_t result) {
  if (outcome == Outcome::kUnknown) return {};
  const auto guard = unclaimed_results_.Lock(id);
  Counter& counter = counters_[id];
  if (outcome == Outcome::kRefused) {
    if (--counter.sent_count >= counter.highest_seen) return {};
    return MakeWrongAnswer("an increment was refused, but another reply included it");
  }

  ++counter.acknowledged_count;
  RETURN_IF_ERROR(CheckBounds(id, int64_t{lower_bound} + 1, result));
  if (result > counter.highest_seen) {
    RaiseHighestSeen(id, result - 1, guard.state);
    ++counter.highest_seen;
  } else if (guard.state.erase({id, static_cast<uint32_t>(result)}) == 0) {
    return MakeStaleAnswer(1, "two increments both returned increment count {}", result);
  }
  return {};
}

Verdict CounterModel::CheckBounds(uint32_t id, int64_t lower_bound, int64_t value) const {
  if (value < 0) return MakeWrongAnswer("no number of increments produces this value");
  if (value < lower_bound) {
    return MakeStaleAnswer(lower_bound - value, "includes {} increments, expected at least {}",
                           value, lower_bound);
  }
  if (value > GetUpperBound(id)) {
    return MakeWrongAnswer("includes {} increments, expected at most {}", value, GetUpperBound(id));
  }
  return {};
}

void CounterModel::RaiseHighestSeen(uint32_t id, int64_t value, UnclaimedResults& unclaimed) {
  uint32_t& highest_seen = counters_[id].highest_seen;
  while (highest_seen < value) unclaimed.emplace(id, ++highest_seen);
}

// Unclaimed results are omitted: only an increment that is already pending can return one.
void CounterModel::EncodeTo(std::string& output) const {
  for (const Counter& counter : counters_) {
    AppendVarint(output, counter.sent_count);
    AppendVarint(output, counter.acknowledged_count);
    AppendVarint(output, counter.highest_seen);
  }
}

void CounterModel::DecodeFrom(ByteReader& reader) {
  for (Counter& counter : counters_) {
    counter.sent_count = reader.ReadVarint();
    counter.acknowledged_count = reader.ReadVarint();
    counter.highest_seen = reader.ReadVarint();
  }
}

}  // namespace pinkv::bench
