#include "io/executor.h"

namespace pinkv {

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  if (list_ != nullptr) list_->push_back(*this);
  if (deadline_ != kNoDeadline) executor_.timers_.insert(*this);
  executor_.MarkActive();
}

void Executor::MarkActive() {
  if (is_idle_) [[unlikely]] {
    is_idle_ = false;
    HandleActivation();
  }
}

void Executor::Wake(Waiter& waiter) {
  waiter.unlink();
  waiter.timer_hook_.unlink();
  ready_.push_back(waiter);
  MarkActive();
}

void Executor::RunTurn() {
  IntrusiveList<Waiter> yielded;
  yielded.swap(yielded_);
  while (!ready_.empty()) ResumeFirst(ready_);

  const MonotonicTime now = Now();
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) {
    timers_.begin()->timed_out_ = true;
    Wake(*timers_.begin());
  }
  ready_.splice(ready_.end(), yielded);
  while (!ready_.empty() || !deferred_.empty()) ResumeFirst(ready_.empty() ? deferred_ : ready_);
}

void Executor::ResumeFirst(IntrusiveList<Waiter>& queue) {
  const std::coroutine_handle<> handle = queue.front().handle_;
  queue.pop_front();
  handle.resume();
}

MonotonicTime Executor::GetNextDeadline() const {
  return timers_.empty() ? kNoDeadline : timers_.begin()->deadline_;
}

}  // namespace pinkv
