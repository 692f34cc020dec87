#include "runtime/uring/input_poller.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "base/check.h"

namespace pinkv {

constexpr size_t kEventsPerCall = 256;

constexpr uint32_t kMutedEvents = EPOLLRDHUP | EPOLLET;
constexpr uint32_t kInputEvents = kMutedEvents | EPOLLIN;

bool InputPoller::AddSocket(int descriptor, InputHandler& handler) {
  epoll_event event{.events = kInputEvents, .data = {.ptr = &handler}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) return false;
  ++socket_count_;
  handler.parity_ = std::exchange(next_parity_, next_parity_ ^ 1);
  return true;
}

void InputPoller::RemoveSocket(int descriptor, InputHandler& handler) {
  handler.postponed_hook_.unlink();
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr) == 0) --socket_count_;
}

void InputPoller::SetSocketMuted(int descriptor, InputHandler& handler, bool is_muted) {
  epoll_event event{.events = is_muted ? kMutedEvents : kInputEvents, .data = {.ptr = &handler}};
  const int result = epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event);
  PINKV_CHECK(result == 0, "epoll_ctl failed with errno {}", errno);
}

void InputPoller::RequestWakeup() {
  if (socket_count_ == 0 || std::exchange(is_polling_, true)) return;
  io_uring_prep_poll_add(ring_.Prepare(this), epoll_.get(), POLLIN);
}

void InputPoller::DispatchInput(bool is_staggered) {
  ++dispatch_number_;
  HandlerList due;
  due.swap(postponed_);
  DispatchNewInput(is_staggered);
  while (!due.empty()) CallHandler(due.front(), /*is_closing=*/false);
}

void InputPoller::DispatchNewInput(bool is_staggered) {
  // A pending poll would have completed if there were any.
  if (socket_count_ == 0 || is_polling_) return;
  std::array<epoll_event, kEventsPerCall> events;
  // The kernel reports sockets in the order of their events, so this covers all that are ready now.
  for (size_t total = 0; total < socket_count_; total += events.size()) {
    const size_t count = std::max(epoll_wait(epoll_.get(), events.data(), events.size(), 0), 0);
    for (const epoll_event& event : std::span(events).first(count)) {
      __builtin_prefetch(event.data.ptr);
    }
    is_staggered &= total + count >= kMinStaggeredSocketCount;
    for (const epoll_event& event : std::span(events).first(count)) {
      InputHandler& handler = *static_cast<InputHandler*>(event.data.ptr);
      const bool is_closing = (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
      if (is_staggered && !is_closing && MayPostpone(handler)) {
        postponed_.push_back(handler);
      } else {
        CallHandler(handler, is_closing);
      }
    }
    if (count < events.size()) return;
  }
}

// A socket that is idle for a whole period would not share a packet by waiting.
bool InputPoller::MayPostpone(const InputHandler& handler) const {
  return dispatch_number_ % kStaggerPeriod != handler.parity_ &&
         dispatch_number_ - handler.dispatch_number_ <= kStaggerPeriod &&
         !handler.postponed_hook_.is_linked();
}

void InputPoller::CallHandler(InputHandler& handler, bool is_closing) const {
  handler.postponed_hook_.unlink();
  handler.dispatch_number_ = dispatch_number_;
  handler.HandleInput(is_closing);
}

void InputPoller::Close() {
  if (is_polling_) ring_.PrepareCancel(this);
}

}  // namespace pinkv
