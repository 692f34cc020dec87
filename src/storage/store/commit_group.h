// Decides when the primary ends a group of requests, which then share one log write and one message
// to each replica. It only delays work: no safety property depends on it.
//
// A group ends at the latest one interval after the previous one did, so a request that follows a
// pause never waits: journal/group-commit.md. While the loop takes input in ticks, each tick ends
// one group instead, once its requests have executed: journal/input-tick.md.
#pragma once

#include <cstdint>

#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "storage/store/store_options.h"

namespace pinkv {

class InputTick;

class CommitGroup {
 public:
  // The state that counts one connection once.
  struct Client {
    uint64_t group_number = 0;
    uint64_t window_number = 0;
    MonotonicTime tick_time;
  };

  // `tick` may be null.
  CommitGroup(Executor& executor, GroupCommitOptions options, InputTick* tick = nullptr);

  // Called when requests of `client` have arrived.
  void RecordArrival(Client& client);
  // Called when those requests have executed.
  void RecordCompletion(Client& client);
  // Called when another copy is asked for a value. A tick's group does not wait for one that takes
  // half of the interval.
  void RecordPeerRead(Duration expected_latency);
  // Opens a group unless one is open. The awaiter resumes when it ends, at the end of a turn.
  [[nodiscard]] Waiter WaitForEnd();

 private:
  Task<> Run();
  bool IsTicking() const;
  Task<> WaitForTickRequests();
  // The executing clients, without those that wait for a slow peer read.
  size_t CountAwaitedClients() const;
  Task<> WaitForMoreClients(MonotonicTime deadline);
  // True if so many of the active clients wait that few requests can still arrive.
  bool HasEnoughClients() const;

  Executor& executor_;
  const GroupCommitOptions options_;
  InputTick* tick_;

  bool is_open_ = false;
  uint64_t group_number_ = 1;
  size_t group_client_count_ = 0;
  MonotonicTime last_arrival_time_;
  // Until then groups end without a delay.
  MonotonicTime backoff_end_;

  // A client is active if it sent a request in the current or the previous window.
  uint64_t window_number_ = 1;
  MonotonicTime window_end_;
  size_t window_client_count_ = 0;
  size_t previous_window_client_count_ = 0;

  // The clients whose requests came with the input at `tick_time_`, and those of them whose
  // requests have not executed yet.
  MonotonicTime tick_time_;
  size_t tick_client_count_ = 0;
  size_t executing_client_count_ = 0;
  double peer_read_client_count_ = 0;  // An estimate, because a read does not name its client.
  // The tick during which the previous group ended.
  MonotonicTime ended_tick_time_;

  Notifier changed_;
  Notifier ended_;
  TaskScope scope_;
};

}  // namespace pinkv
