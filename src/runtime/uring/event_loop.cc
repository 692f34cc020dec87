#include "runtime/uring/event_loop.h"

#include <sys/epoll.h>
#include <unistd.h>

#include "base/check.h"

namespace pinkv {

constexpr size_t kMaxComputeThreadCount = 8;

Result<FileDescriptor> CreateEpollSet() {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_valid()) return MakeSystemError(ErrorCode::kIo, errno, "create", "an epoll set");
  return epoll;
}

EventLoop::EventLoop(LoopThread& thread, FileDescriptor epoll)
    : thread_(&thread),
      input_(ring_, std::move(epoll)),
      sockets_(*this, ring_, input_, thread.options().send_thread_count),
      compute_workers_(*this, kMaxComputeThreadCount),
      tick_(thread.options().tick_interval) {
  ring_.Bind(thread.GetRing());
  thread.AddLoop(*this);
}

uint64_t EventLoop::GetRandom() {
  if (unused_random_count_ == 0) {
    const int result = getentropy(random_values_.data(), sizeof(random_values_));
    PINKV_CHECK(result == 0, "getentropy failed with errno {}", errno);
    unused_random_count_ = random_values_.size();
  }
  return random_values_[--unused_random_count_];
}

void EventLoop::Post(std::move_only_function<void()> function) {
  // Signaling under the lock keeps `function` from ending the loop while its thread is in use.
  const std::lock_guard lock(mutex_);
  posted_.push_back(std::move(function));
  if (!has_posted_.exchange(true)) thread_->Post([] {});
}

void EventLoop::Shutdown() {
  if (thread_->is_shut_down()) return;
  RunUntil([this] { return DrainOperations(); });
  thread_->Shutdown();
}

void EventLoop::MoveTo(LoopThread& target, std::move_only_function<void()> on_arrival) {
  read_thread_.ReleaseReads();
  thread_->RemoveLoop(*this);
  ring_.Bind(target.GetRing());
  {
    const std::lock_guard lock(mutex_);
    thread_ = &target;
  }
  target.Post([this, on_arrival = std::move(on_arrival)]() mutable {
    thread_->AddLoop(*this);
    on_arrival();
  });
}

bool EventLoop::DrainOperations() {
  if (file_system_.has_pending_operations()) return false;
  PINKV_CHECK(sockets_.socket_count() == 0, "{} sockets outlive their runtime",
              sockets_.socket_count());
  if (!std::exchange(is_input_closed_, true)) input_.Close();
  return !sockets_.has_unprepared_operations() && !sockets_.has_offloaded_sends() &&
         !ring_.has_pending_operations();
}

void EventLoop::RequestInputWakeup() {
  if (!tick_.is_active() && !HasReadyTasks()) input_.RequestWakeup();
}

void EventLoop::TakeInput(Duration unix_time) {
  sockets_.StartTurn();
  if (tick_.StartTurn(Now(), unix_time)) {
    input_.DispatchInput(tick_.is_staggered() && !sockets_.follows_stall());
    sockets_.RecordPoll();
  }
  if (!has_posted_) return;
  const std::lock_guard lock(mutex_);
  taken_.swap(posted_);
  has_posted_ = false;
}

Duration EventLoop::RunTurnIfDue() {
  if (taken_.empty() && !HasReadyTasks() && GetNextDeadline() > Now()) return 0s;
  const MonotonicTime start_time = ReadStopwatch();
  for (auto& function : taken_) function();
  taken_.clear();
  RunTurn();
  const Duration duration = ReadStopwatch() - start_time;
  turn_time_ += duration;
  return duration;
}

}  // namespace pinkv
