#include "runtime/uring/loop_thread.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/uring/event_loop.h"

namespace pinkv {
namespace {

// How many sockets of a loop send before a turn's disk operations start. The others send while the
// disk works.
constexpr size_t kSendCountBeforeDisk = 16;
// Bounds the time for which a stream of completions can delay tasks.
constexpr size_t kMaxCompletionsPerTurn = 1024;
// The same when a timer has expired: high enough for every connection's backlog after a pause.
constexpr size_t kMaxCompletionsBeforeTimeout = 65536;

Duration ReadUnixTime() { return std::chrono::system_clock::now().time_since_epoch(); }

}  // namespace

Result<std::unique_ptr<LoopThread>> LoopThread::Create(const EventLoopOptions& options) {
  FileDescriptor event(eventfd(0, EFD_CLOEXEC));
  if (!event.is_valid()) return MakeSystemError(ErrorCode::kIo, errno, "create", "an eventfd");
  ASSIGN_OR_RETURN(auto ring, KernelRing::Create());
  return std::unique_ptr<LoopThread>(new LoopThread(std::move(ring), std::move(event), options));
}

LoopThread::LoopThread(std::unique_ptr<KernelRing> ring, FileDescriptor event,
                       const EventLoopOptions& options)
    : options_(options),
      ring_(std::move(ring)),
      mailbox_(*ring_, std::move(event)),
      wakeups_(options.wakeup_interval),
      io_offload_(options.min_offload_load, options.core_count) {}

void LoopThread::RunUntil(const std::function<bool()>& condition) {
  PINKV_CHECK(!is_running_ && !is_shut_down_);
  if (thread_id_ == std::thread::id()) {
    thread_id_ = std::this_thread::get_id();
    ring_->Enable();
  }
  PINKV_CHECK(thread_id_ == std::this_thread::get_id(),
              "only the thread that first ran a UringRuntime may run it or shut it down");
  is_running_ = true;
  while (!condition()) {
    PrepareOperations();
    CollectCompletions();
    for (EventLoop* loop : loops_) {
      const Duration duration = loop->RunTurnIfDue();
      for (EventLoop* other : loops_) {
        if (other != loop) other->ExcludeFromStopwatch(duration);
      }
    }
  }
  PrepareOperations();
  ring_->Submit();
  is_running_ = false;
}

void LoopThread::Shutdown() {
  if (is_shut_down_) return;
  loops_.clear();
  mailbox_.Close();
  RunUntil([this] { return !ring_->has_pending_operations(); });
  is_shut_down_ = true;
}

UnixMillis LoopThread::GetUnixTime() const {
  return is_running_ ? unix_time_ : ReadUnixTime() / 1ms;
}

void LoopThread::SubmitDiskOperations() {
  if (ReleaseDiskOperations()) ring_->Submit();
}

bool LoopThread::ReleaseDiskOperations() {
  for (EventLoop* loop : loops_) {
    io_offload_.RecordOffloadedReads(loop->read_thread_.ReleaseReads());
    loop->read_thread_.set_active(UsesIoThreads());
  }
  return ring_->ReleaseDiskOperations();
}

void LoopThread::PrepareOperations() {
  PrepareSocketOperations(kSendCountBeforeDisk);
  const auto has_more = [](EventLoop* loop) { return loop->sockets().has_unprepared_operations(); };
  // The kernel dispatches disk requests only at the end of the system call that submits them.
  if (ReleaseDiskOperations() && std::ranges::any_of(loops_, has_more)) ring_->Submit();
  PrepareSocketOperations();
}

void LoopThread::PrepareSocketOperations(size_t max_socket_count) {
  for (EventLoop* loop : loops_) {
    io_offload_.RecordOffloadedSends(
        loop->sockets().PrepareOperations(max_socket_count, io_offload_.offloads_sends()));
  }
}

MonotonicTime LoopThread::GetNextDeadline() const {
  MonotonicTime deadline = kNoDeadline;
  for (const EventLoop* loop : loops_) deadline = std::min(deadline, loop->GetNextDeadline());
  return deadline;
}

size_t LoopThread::WaitForCompletions() {
  for (EventLoop* loop : loops_) loop->RequestInputWakeup();
  const auto has_work = [](EventLoop* loop) {
    return loop->HasReadyTasks() || loop->sockets().has_skipped_input();
  };
  if (mailbox_.is_signaled() || std::ranges::any_of(loops_, has_work)) {
    return ring_->Poll(0s);
  }
  const MonotonicTime now = MonotonicTime::clock::now();
  MonotonicTime deadline = std::max(GetNextDeadline(), now);
  if (now < wakeups_.earliest_wakeup()) {
    return ring_->Poll(std::min(deadline, wakeups_.earliest_wakeup()) - now,
                       kMaxCompletionsPerTurn);
  }
  for (const EventLoop* loop : loops_) {
    if (loop->tick_.is_active()) deadline = std::clamp(loop->tick_.next_time(), now, deadline);
  }
  return ring_->Poll(deadline == kNoDeadline ? Duration::max() : deadline - now);
}

size_t LoopThread::PollRemainingCompletions(size_t count, size_t max_completion_count) {
  size_t total = count;
  for (; count >= KernelRing::kCompletionBatchSize && total < max_completion_count;
       total += count) {
    PrepareSocketOperations();  // Restarts the receives that ran out of buffers.
    count = ring_->Poll(0s);
  }
  return total;
}

void LoopThread::CollectCompletions() {
  const size_t count = PollRemainingCompletions(WaitForCompletions(), kMaxCompletionsPerTurn);
  // A loop that arrives here has seen no later time than the next `now_`.
  mailbox_.RunPostedFunctions();
  now_ = MonotonicTime::clock::now();
  wakeups_.RecordTurn(now_, count);
  if (!loops_.empty() && io_offload_.IsUpdateDue(now_)) {
    const auto is_ticking = [](EventLoop* loop) { return loop->tick_.is_active(); };
    io_offload_.Update(now_, ReadThreadCpuTime(), std::ranges::any_of(loops_, is_ticking));
    for (EventLoop* loop : loops_) {
      loop->tick_.SetThreadLoad(io_offload_.average_load(), UsesIoThreads());
    }
  }
  // The process may have been paused since the last poll. What arrived before `now_` must be
  // delivered before a timer expires.
  if (GetNextDeadline() <= now_) {
    PollRemainingCompletions(ring_->Poll(0s), kMaxCompletionsBeforeTimeout);
  }
  const Duration unix_time = ReadUnixTime();
  for (EventLoop* loop : loops_) loop->TakeInput(unix_time);
  // Read last, so that it is no earlier than the arrival of any request of this turn.
  unix_time_ = ReadUnixTime() / 1ms;
}

}  // namespace pinkv
