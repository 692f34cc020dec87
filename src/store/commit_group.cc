#include "store/commit_group.h"

#include <algorithm>
#include <utility>

namespace pinkv {

// Both are in intervals.
constexpr int kWindowLength = 8;
constexpr int kBackoffLength = 16;
// A group ends early once it has this fraction of the active clients.
constexpr size_t kActiveClientDivisor = 2;

CommitGroup::CommitGroup(Executor& executor, GroupCommitOptions options)
    : executor_(executor),
      options_(options),
      changed_(executor),
      ended_(executor),
      scope_(executor) {
  scope_.Spawn(Run());
}

void CommitGroup::RecordArrival(Client& client) {
  last_arrival_time_ = executor_.Now();
  if (last_arrival_time_ >= window_end_) {
    window_end_ = last_arrival_time_ + kWindowLength * options_.interval;
    ++window_number_;
    previous_window_client_count_ = std::exchange(window_client_count_, 0);
  }
  if (std::exchange(client.window_number, window_number_) != window_number_) ++window_client_count_;
  if (std::exchange(client.group_number, group_number_) != group_number_) ++group_client_count_;
  if (is_open_ && HasEnoughClients()) changed_.NotifyAll();
}

Waiter CommitGroup::WaitForEnd() {
  if (!std::exchange(is_open_, true)) changed_.NotifyAll();
  return ended_.Wait();
}

bool CommitGroup::HasEnoughClients() const {
  return options_.is_adaptive && kActiveClientDivisor * group_client_count_ >=
                                     std::max(window_client_count_, previous_window_client_count_);
}

Task<> CommitGroup::Run() {
  for (MonotonicTime deadline;; deadline = executor_.Now() + options_.interval) {
    while (!is_open_) co_await changed_.Wait();
    const MonotonicTime start_time = executor_.Now();
    if (start_time >= backoff_end_ && start_time < deadline && !HasEnoughClients()) {
      co_await changed_.Wait(deadline);
      // Arrivals have stopped: they are rare, or a few callers take turns on many connections.
      if (options_.is_adaptive && executor_.Now() - last_arrival_time_ >= options_.interval / 4) {
        backoff_end_ = executor_.Now() + kBackoffLength * options_.interval;
      }
    }
    co_await executor_.WaitForEndOfTurn();
    is_open_ = false;
    ++group_number_;
    group_client_count_ = 0;
    ended_.NotifyAll();
  }
}

}  // namespace pinkv
