#include "runtime/async/pending_connections.h"

#include <algorithm>

namespace pinkv {
namespace {

// With 256 connections, a full backlog of 4,096 passes in 0.8 s.
constexpr Duration kMinLifetime = 50ms;
constexpr Duration kPollInterval = 2ms;
// Each set may hold these many, whatever the other sets of the process hold.
constexpr size_t kGuaranteedCount = 8;

Task<> RunConnection(Task<> task, CountedDescriptor /*descriptor*/) { co_await task; }

}  // namespace

Task<> PendingConnections::Add(TaskFactory create_task) {
  while (true) {
    entries_.remove_if([](const Entry& entry) { return entry.scope.empty(); });
    if (!IsFull()) break;
    auto oldest = std::ranges::find_if(entries_, [](const Entry& entry) {
      return !entry.is_identified || !entry.is_identified();
    });
    if (oldest == entries_.end()) oldest = entries_.begin();
    if (runtime_.Now() >= oldest->start_time + kMinLifetime) {
      entries_.erase(oldest);
      break;
    }
    co_await runtime_.Sleep(kPollInterval);
  }
  Entry& entry = entries_.emplace_back(runtime_, group_);
  entry.scope.Spawn(
      RunConnection(create_task(entry.is_identified), CountDescriptor(budget_.pending_count)));
}

bool PendingConnections::IsFull() const {
  return entries_.size() >= max_count_ ||
         (entries_.size() >= kGuaranteedCount && budget_.pending_count >= budget_.pending_limit);
}

}  // namespace pinkv
