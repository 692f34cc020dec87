// What is measured over a span of time. Measurements of threads and of adjacent spans add up.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/slots.h"
#include "load/histogram.h"
#include "load/verdict.h"

namespace pinkv::bench {

enum Event : uint8_t {
  kRedirect,  // MOVED or ASK.
  kRefusal,   // Another error reply that means "not executed".
  kErrorReply,
  kConnectionLoss,
  kTimeout,
  kUnknownOutcome,
  kWrongAnswer,
  kLostWrite,
};

inline constexpr std::array<std::string_view, kLostWrite + 1> kEventNames = {
    "redirects", "refusals",         "errors",        "lost_connections",
    "timeouts",  "unknown_outcomes", "wrong_answers", "lost_writes"};

struct EventLog {
  static constexpr size_t kMaxExampleCount = 5;

  void AddExample(Event event, std::string description);
  // An answer that omits writes is a lost write in the read-back, and a wrong answer before it.
  void RecordViolation(Violation violation, bool is_read_back);
  void Merge(const EventLog& other);

  std::array<uint64_t, kEventNames.size()> counts{};
  std::array<std::vector<std::string>, kEventNames.size()> examples;
};

// Latencies of acknowledged requests.
struct Traffic {
  void Merge(const Traffic& other) {
    reads.Merge(other.reads);
    writes.Merge(other.writes);
  }

  LatencyHistogram reads;
  LatencyHistogram writes;
};

struct Statistics {
  void Merge(const Statistics& other);

  std::vector<Traffic> shards;
  EventLog events;
  LatencyHistogram generator_lag;  // From a request's scheduled time until it is queued.
  std::vector<Duration> longest_stalls = std::vector<Duration>(kSlotCount);
};

// A slot's reads, or its writes, stall while some are outstanding and none is acknowledged.
class StallTracker {
 public:
  void BeginRequest(SlotId slot, bool is_write, MonotonicTime scheduled_at) {
    State& state = states_[slot.value][is_write];
    if (state.outstanding_count++ == 0)
      state.stalled_since = std::max(state.stalled_since, scheduled_at);
  }

  // Returns how long the current stall has lasted.
  Duration FinishRequest(SlotId slot, bool is_write, bool is_acknowledged, MonotonicTime now) {
    State& state = states_[slot.value][is_write];
    const Duration stall = now - state.stalled_since;
    --state.outstanding_count;
    if (is_acknowledged) state.stalled_since = now;
    return stall;
  }

 private:
  struct State {
    MonotonicTime stalled_since;
    size_t outstanding_count = 0;
  };

  std::vector<std::array<State, 2>> states_{kSlotCount};
};

}  // namespace pinkv::bench
