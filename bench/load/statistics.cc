#include "load/statistics.h"

namespace pinkv::bench {

void EventLog::AddExample(Event event, std::string description) {
  if (examples[event].size() < kMaxExampleCount &&
      std::ranges::count(examples[event], description) == 0) {
    examples[event].push_back(std::move(description));
  }
}

void EventLog::RecordViolation(Violation violation, bool is_read_back) {
  const Event event = is_read_back && violation.missing_write_count > 0 ? kLostWrite : kWrongAnswer;
  counts[event] += event == kLostWrite ? violation.missing_write_count : 1;
  AddExample(event, std::move(violation.message));
}

void EventLog::Merge(const EventLog& other) {
  for (size_t event = 0; event < counts.size(); ++event) {
    counts[event] += other.counts[event];
    for (const std::string& example : other.examples[event])
      AddExample(static_cast<Event>(event), example);
  }
}

void Statistics::Merge(const Statistics& other) {
  shards.resize(std::max(shards.size(), other.shards.size()));
  for (size_t index = 0; index < other.shards.size(); ++index)
    shards[index].Merge(other.shards[index]);
  events.Merge(other.events);
  generator_lag.Merge(other.generator_lag);
  std::ranges::transform(longest_stalls, other.longest_stalls, longest_stalls.begin(),
                         std::ranges::max);
}

}  // namespace pinkv::bench
