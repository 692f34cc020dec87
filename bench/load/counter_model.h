// An online linearizability check for values that are only incremented.
//
// A counter's value is the number of increments executed. A reply is correct if it is at least
// every value seen before the request was sent (above, for an increment), at most the number of
// increments sent and not refused, and, for an increment, not the result of another increment.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <vector>

#include "base/encoding.h"
#include "load/striped.h"
#include "load/verdict.h"

namespace pinkv::bench {

// Thread-safe. Every counter starts at 0.
class CounterModel {
 public:
  explicit CounterModel(size_t counter_count) : counters_(counter_count) {}

  // Bounds of the current value. Take the lower bound before sending a read.
  uint32_t GetLowerBound(uint32_t id) const;
  uint32_t GetUpperBound(uint32_t id) const { return counters_[id].sent_count; }
  Verdict CheckRead(uint32_t id, uint32_t lower_bound, int64_t value);
  uint32_t GetAcknowledgedCount(uint32_t id) const { return counters_[id].acknowledged_count; }

  // Call before sending an increment. Returns the lower bound.
  uint32_t BeginIncrement(uint32_t id);
  // Call exactly once for each BeginIncrement. `result` is used only with kAcknowledged.
  Verdict FinishIncrement(uint32_t id, uint32_t lower_bound, Outcome outcome, int64_t result);

  // Both require that no increment is pending.
  void EncodeTo(std::string& output) const;
  void DecodeFrom(ByteReader& reader);

 private:
  struct Counter {
    std::atomic<uint32_t> sent_count = 0;
    std::atomic<uint32_t> acknowledged_count = 0;
    uint32_t highest_seen = 0;

    uint32_t GetLowerBound() const { return std::max(acknowledged_count.load(), highest_seen); }
  };

  // (id, value) for each value up to highest_seen that no increment has returned yet.
  using UnclaimedResults = absl::flat_hash_set<std::pair<uint32_t, uint32_t>>;

  Verdict CheckBounds(uint32_t id, int64_t lower_bound, int64_t value) const;
  void RaiseHighestSeen(uint32_t id, int64_t value, UnclaimedResults& unclaimed);

  std::vector<Counter> counters_;
  Striped<UnclaimedResults> unclaimed_results_;
};

// A missing counter has lost its increments and the write that created it.
inline Verdict RejectMissingCounter(uint64_t lower_bound) {
  return MakeStaleAnswer(lower_bound + 1, "missing after {} increments", lower_bound);
}

}  // namespace pinkv::bench
