// What the event loops of one thread share: its io_uring, its system calls and its sleep.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "runtime/pacing/wakeup_limiter.h"
#include "runtime/uring/io_offload.h"
#include "runtime/uring/io_ring.h"
#include "runtime/uring/uring_runtime.h"

namespace pinkv {

class EventLoop;

// Any thread may create it. The first thread that runs it is the only one that may use it.
class LoopThread {
 public:
  static Result<std::unique_ptr<LoopThread>> Create(const EventLoopOptions& options);
  ~LoopThread() { Shutdown(); }

  // These three are thread-safe. A posted function runs between the loops' turns.
  void Post(std::move_only_function<void()> function) { mailbox_.Post(std::move(function)); }
  RingHandle GetRing() { return {ring_.get(), &mailbox_}; }
  const EventLoopOptions& options() const { return options_; }

  // Both are called between turns. `loop` is bound to this thread.
  void AddLoop(EventLoop& loop) { loops_.push_back(&loop); }
  void RemoveLoop(EventLoop& loop) {
    std::erase(loops_, &loop);
    if (loops_.empty()) io_offload_.Reset();
  }
  std::span<EventLoop* const> loops() const { return loops_; }

  // Runs until `condition`, which is evaluated between turns, holds.
  void RunUntil(const std::function<bool()>& condition);
  // Waits for the kernel to finish all operations. Requires that no loop has any.
  void Shutdown();
  bool is_shut_down() const { return is_shut_down_; }

  // While it runs, these return the time at the start of the turn.
  MonotonicTime Now() const { return is_running_ ? now_ : MonotonicTime::clock::now(); }
  UnixMillis GetUnixTime() const;
  void SubmitDiskOperations();

 private:
  LoopThread(std::unique_ptr<KernelRing> ring, FileDescriptor event,
             const EventLoopOptions& options);

  bool UsesIoThreads() const {
    return options_.send_thread_count > 0 && io_offload_.offloads_reads();
  }
  // Returns whether the ring has got any.
  bool ReleaseDiskOperations();
  void PrepareOperations();
  void PrepareSocketOperations(size_t max_socket_count = SIZE_MAX);
  MonotonicTime GetNextDeadline() const;
  // These two return the number of completions.
  size_t WaitForCompletions();
  // `count` is the result of the previous poll.
  size_t PollRemainingCompletions(size_t count, size_t max_completion_count);
  void CollectCompletions();

  const EventLoopOptions options_;
  std::unique_ptr<KernelRing> ring_;
  Mailbox mailbox_;
  WakeupLimiter wakeups_;
  IoOffload io_offload_;
  std::vector<EventLoop*> loops_;

  std::thread::id thread_id_;
  bool is_running_ = false;
  bool is_shut_down_ = false;
  MonotonicTime now_;
  UnixMillis unix_time_ = 0;
};

}  // namespace pinkv
