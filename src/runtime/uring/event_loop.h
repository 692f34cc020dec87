// The tasks, sockets and files of one production Runtime. A LoopThread runs its turns.
//
// It can move to another thread between two turns. Code that runs on it therefore keeps no
// thread-local state across a suspension.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "runtime/pacing/input_tick.h"
#include "runtime/uring/loop_thread.h"
#include "runtime/uring/uring_file_system.h"
#include "runtime/uring/uring_network.h"

namespace pinkv {

Result<FileDescriptor> CreateEpollSet();

class EventLoop : public UringRuntime {
 public:
  // Adds the loop to `thread`, which is not running.
  EventLoop(LoopThread& thread, FileDescriptor epoll);

  MonotonicTime Now() const final { return thread_->Now(); }
  UnixMillis GetUnixTime() const final { return thread_->GetUnixTime(); }
  MonotonicTime ReadPreciseTime() const final { return MonotonicTime::clock::now(); }
  uint64_t GetRandom() final;
  FileSystem& file_system() final { return file_system_; }
  Network& network() final { return network_; }
  InputTick* FindInputTick() final { return &tick_; }
  void SubmitDiskOperations() final { thread_->SubmitDiskOperations(); }
  void Post(std::move_only_function<void()> function) final;
  Task<> RunOnWorker(std::function<void(const std::stop_token&)> function) final {
    return compute_workers_.RunComputation(std::move(function));
  }

  // These two are for a loop that has a thread to itself.
  void RunUntil(const std::function<bool()>& condition) final { thread_->RunUntil(condition); }
  void Shutdown() final;

  // Call it on the loop's thread between turns. That thread must not use the loop afterwards.
  // `on_arrival` runs on `target` before the loop's next turn.
  void MoveTo(LoopThread& target, std::move_only_function<void()> on_arrival);
  // Returns whether the kernel has finished all operations. Call it between turns until it has,
  // after the tasks are destroyed.
  bool DrainOperations();
  // The total duration of its turns.
  Duration turn_time() const { return turn_time_; }

 private:
  friend class LoopThread;

  MonotonicTime ReadStopwatch() final { return MonotonicTime::clock::now() - excluded_time_; }

  UringSocketGroup& sockets() { return sockets_; }
  void RequestInputWakeup();
  // Takes the client input and the posted functions for the next turn.
  void TakeInput(Duration unix_time);
  // Returns the duration of the turn.
  Duration RunTurnIfDue();
  // Otherwise another loop's turn would count as this loop's I/O, and raise its background share.
  void ExcludeFromStopwatch(Duration duration) { excluded_time_ += duration; }

  // The worker pools post until they are destroyed, so these come first.
  std::mutex mutex_;
  LoopThread* thread_;  // Written under `mutex_`.
  std::vector<std::move_only_function<void()>> posted_;
  std::atomic<bool> has_posted_ = false;
  std::vector<std::move_only_function<void()>> taken_;

  IoRing ring_{*this};
  InputPoller input_;
  UringSocketGroup sockets_;
  ReadThread read_thread_{ring_};
  UringFileSystem file_system_{*this, ring_, read_thread_};
  UringNetwork network_{*this, ring_, sockets_};
  WorkerPool compute_workers_;
  InputTick tick_;

  bool is_input_closed_ = false;
  Duration turn_time_{};
  Duration excluded_time_{};
  std::array<uint64_t, 32> random_values_{};
  size_t unused_random_count_ = 0;
};

}  // namespace pinkv
