// Checks online that the commands on one key are linearizable.
//
// Whenever no command is in flight, it searches all orders of the commands since the last such
// moment, and keeps the set of states in which the key can be. An order respects real time and each
// pipeline. A write with an unknown outcome may take effect at any later time, or never. A rejected
// command never takes effect. A key or a field expires once, within the clock bounds of its
// commands.
#pragma once

#include <functional>
#include <set>

#include "simulation/checks/key_model.h"

namespace pinkv {

enum class CommandOutcome { kInFlight, kExecuted, kRejected, kUnknown };

// When a key may count as expired, and when as alive. Every time is that of the clients' clock.
struct ClockBounds {
  UnixMillis now = 0;
  // The earliest time by which a command that began at `start_time` may judge a key.
  std::function<UnixMillis(UnixMillis start_time)> get_min_time;
  std::function<bool(UnixMillis deadline, UnixMillis time)> may_have_expired;

  // The states other than `model` itself to which expiry may have led by `time`. Fields expire in
  // the order of their deadlines.
  std::vector<KeyModel> ListExpiredStates(const KeyModel& model, UnixMillis time) const;
};

class KeyHistory {
 public:
  // The limits on commands between checks, and on undecided writes, bound the search. `is_write`
  // refers to one of the `command_count` commands.
  bool CanBegin(bool is_write, size_t command_count = 1) const;
  // Writes whose outcome no reply has revealed.
  size_t CountUnknownWrites() const;

  // Commands with the same `pipeline_id` execute in the order of these calls. Returns the index for
  // Finish.
  size_t Begin(KeyCommand command, uint64_t pipeline_id, UnixMillis start_time);
  // Fails if no order explains the replies.
  Status Finish(size_t index, CommandOutcome outcome, Words reply, const ClockBounds& bounds);

  // EndRecording returns the states in which the key may have been between the two calls. Expiry
  // is applied only where a command followed it.
  void BeginRecording();
  std::set<KeyModel> EndRecording(const ClockBounds& bounds);

 private:
  // Bit i stands for entries_[i].
  using EntryMask = uint64_t;

  struct Entry {
    KeyCommand command;
    uint64_t pipeline_id = 0;
    UnixMillis min_time = 0;
    UnixMillis max_time = 0;
    EntryMask predecessors = 0;  // Those that were executed come first.
    EntryMask successors = 0;    // The later commands of its pipeline.
    CommandOutcome outcome = CommandOutcome::kInFlight;
    Words reply;

    bool IsUnknownWrite() const { return outcome == CommandOutcome::kUnknown && command.IsWrite(); }
  };

  struct State {
    EntryMask applied = 0;
    KeyModel model;

    auto operator<=>(const State&) const = default;
  };

  EntryMask GetExecutedMask() const;
  // Applies entries to `states_` in every valid order. Returns the states that this reaches and
  // that include `required`. With `stops_at_required`, it applies nothing further to those.
  std::set<State> FindStates(EntryMask required, bool stops_at_required,
                             const ClockBounds& bounds) const;
  void RecordStates(const ClockBounds& bounds);
  // Drops every entry but the unknown writes that some state has not applied.
  void StartSegment(std::set<State> states);
  std::string DescribeSegment() const;

  std::vector<Entry> entries_;
  std::set<State> states_{State{}};
  size_t in_flight_count_ = 0;
  std::optional<std::set<KeyModel>> recorded_models_;
  EntryMask executed_before_recording_ = 0;
};

}  // namespace pinkv
