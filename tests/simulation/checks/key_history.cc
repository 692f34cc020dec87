#include "simulation/checks/key_history.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace pinkv {
namespace {

constexpr size_t kMaxEntryCount = 64;
constexpr ptrdiff_t kMaxUndecidedWriteCount = 5;

constexpr uint64_t MakeBit(size_t index) { return uint64_t{1} << index; }

}  // namespace

std::vector<KeyModel> ClockBounds::ListExpiredStates(const KeyModel& model, UnixMillis time) const {
  std::vector<KeyModel> states;
  while (true) {
    const KeyModel& previous = states.empty() ? model : states.back();
    const UnixMillis deadline = previous.GetFirstFieldExpiry();
    if (deadline == 0 || !may_have_expired(deadline, time)) break;
    states.emplace_back(previous).RemoveExpiredFields(deadline);
  }
  if (model.expiry != 0 && may_have_expired(model.expiry, time)) states.emplace_back();
  return states;
}

bool KeyHistory::CanBegin(bool is_write, size_t command_count) const {
  const auto is_undecided_write = [](const Entry& entry) {
    return entry.IsUnknownWrite() ||
           (entry.outcome == CommandOutcome::kInFlight && entry.command.IsWrite());
  };
  return entries_.size() + command_count <= kMaxEntryCount &&
         (!is_write ||
          std::ranges::count_if(entries_, is_undecided_write) < kMaxUndecidedWriteCount);
}

size_t KeyHistory::CountUnknownWrites() const {
  return std::ranges::count_if(entries_, &Entry::IsUnknownWrite);
}

size_t KeyHistory::Begin(KeyCommand command, uint64_t pipeline_id, UnixMillis start_time) {
  PINKV_CHECK(CanBegin(command.IsWrite()));
  Entry entry{.command = std::move(command), .pipeline_id = pipeline_id, .min_time = start_time};
  for (size_t index = 0; index < entries_.size(); ++index) {
    Entry& earlier = entries_[index];
    if (earlier.pipeline_id == pipeline_id) earlier.successors |= MakeBit(entries_.size());
    if (earlier.pipeline_id == pipeline_id || earlier.outcome == CommandOutcome::kExecuted) {
      entry.predecessors |= MakeBit(index);
    }
  }
  entries_.push_back(std::move(entry));
  ++in_flight_count_;
  return entries_.size() - 1;
}

Status KeyHistory::Finish(size_t index, CommandOutcome outcome, Words reply,
                          const ClockBounds& bounds) {
  Entry& entry = entries_.at(index);
  entry.outcome = outcome;
  entry.reply = std::move(reply);
  entry.max_time = bounds.now;
  if (--in_flight_count_ > 0) return {};
  std::set<State> states = FindStates(GetExecutedMask(), /*stops_at_required=*/true, bounds);
  if (states.empty()) {
    return MakeError(ErrorCode::kConflict, "no order explains the replies{}", DescribeSegment());
  }
  if (recorded_models_) RecordStates(bounds);
  StartSegment(std::move(states));
  return {};
}

void KeyHistory::BeginRecording() {
  recorded_models_.emplace();
  executed_before_recording_ = GetExecutedMask();
}

std::set<KeyModel> KeyHistory::EndRecording(const ClockBounds& bounds) {
  KeyHistory history = *this;
  recorded_models_.reset();
  for (Entry& entry : history.entries_) {
    if (entry.outcome != CommandOutcome::kInFlight) continue;
    entry.outcome = CommandOutcome::kUnknown;
    entry.min_time = 0;
  }
  history.RecordStates(bounds);
  return std::move(*history.recorded_models_);
}

void KeyHistory::RecordStates(const ClockBounds& bounds) {
  const EntryMask required = std::exchange(executed_before_recording_, 0);
  for (const State& state : FindStates(required, /*stops_at_required=*/false, bounds)) {
    recorded_models_->insert(state.model);
  }
}

KeyHistory::EntryMask KeyHistory::GetExecutedMask() const {
  EntryMask executed = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].outcome == CommandOutcome::kExecuted) executed |= MakeBit(index);
  }
  return executed;
}

std::set<KeyHistory::State> KeyHistory::FindStates(EntryMask required, bool stops_at_required,
                                                   const ClockBounds& bounds) const {
  const EntryMask executed = GetExecutedMask();
  const auto lacks_required = [&](const State& state) { return (required & ~state.applied) != 0; };
  std::set<State> visited;
  std::vector<const State*> stack;
  const auto add_state = [&](State state) {
    const auto [position, is_new] = visited.insert(std::move(state));
    if (is_new && (!stops_at_required || lacks_required(*position))) stack.push_back(&*position);
  };
  const auto apply_entry = [&](State state, size_t index) {
    const Entry& entry = entries_[index];
    if (state.model.Execute(entry.command) != entry.reply && !entry.IsUnknownWrite()) return;
    state.applied |= MakeBit(index);
    add_state(std::move(state));
  };

  std::ranges::for_each(states_, add_state);
  while (!stack.empty()) {
    const State& state = *stack.back();
    stack.pop_back();
    for (size_t index = 0; index < entries_.size(); ++index) {
      const Entry& entry = entries_[index];
      if ((entry.outcome != CommandOutcome::kExecuted && !entry.IsUnknownWrite()) ||
          (state.applied & (MakeBit(index) | entry.successors)) != 0 ||
          (entry.predecessors & executed & ~state.applied) != 0) {
        continue;
      }
      const auto is_current = [&](const KeyModel& model) {
        const auto has_passed = [&](UnixMillis deadline) {
          return deadline != 0 && deadline <= bounds.get_min_time(entry.min_time);
        };
        return !has_passed(model.GetEndTime()) &&
               !(entry.command.UsesFields() && has_passed(model.GetFirstFieldExpiry()));
      };
      if (is_current(state.model)) apply_entry(state, index);
      const UnixMillis max_time = entry.IsUnknownWrite() ? bounds.now : entry.max_time;
      for (KeyModel& model : bounds.ListExpiredStates(state.model, max_time)) {
        if (is_current(model)) apply_entry({state.applied, std::move(model)}, index);
      }
    }
  }
  std::erase_if(visited, lacks_required);
  return visited;
}

void KeyHistory::StartSegment(std::set<State> states) {
  EntryMask always_applied = ~EntryMask{0};
  for (const State& state : states) always_applied &= state.applied;
  std::vector<size_t> kept_indexes;
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].IsUnknownWrite() && (always_applied & MakeBit(index)) == 0) {
      kept_indexes.push_back(index);
    }
  }
  const auto renumber = [&](EntryMask mask) {
    EntryMask renumbered = 0;
    for (size_t index = 0; index < kept_indexes.size(); ++index) {
      if ((mask & MakeBit(kept_indexes[index])) != 0) renumbered |= MakeBit(index);
    }
    return renumbered;
  };

  std::vector<Entry> old_entries = std::exchange(entries_, {});
  for (const size_t index : kept_indexes) {
    Entry& entry = entries_.emplace_back(std::move(old_entries[index]));
    entry.predecessors = 0;
    entry.successors = renumber(entry.successors);
  }
  states_.clear();
  while (!states.empty()) {
    auto node = states.extract(states.begin());
    node.value().applied = renumber(node.value().applied);
    states_.insert(std::move(node));
  }
}

std::string KeyHistory::DescribeSegment() const {
  constexpr std::array kOutcomeNames = {"in flight", "replied", "rejected", "unknown"};
  std::string text;
  for (const State& state : states_) {
    text += fmt::format("\n  from {} (applied {:#b})", state.model.ToString(), state.applied);
  }
  for (const Entry& entry : entries_) {
    text += fmt::format("\n  pipeline {}, clock {} to {}: {} {} {}", entry.pipeline_id,
                        entry.min_time, entry.max_time, entry.command.ToString(),
                        kOutcomeNames.at(std::to_underlying(entry.outcome)),
                        DescribeWords(entry.reply));
  }
  return text;
}

}  // namespace pinkv
