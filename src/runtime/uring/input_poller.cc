#include "runtime/uring/input_poller.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

namespace pinkv {

constexpr size_t kEventsPerCall = 256;
// A tick takes no more input until the next one, so this has to cover every busy connection.
constexpr size_t kMaxEventsPerTurn = 4096;

bool InputPoller::AddSocket(int descriptor, InputHandler& handler) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = &handler}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) return false;
  ++socket_count_;
  return true;
}

void InputPoller::RemoveSocket(int descriptor) {
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr) == 0) --socket_count_;
}

void InputPoller::RequestWakeup() {
  if (socket_count_ == 0 || std::exchange(is_polling_, true)) return;
  io_uring_prep_poll_add(ring_.Prepare(this), epoll_.get(), POLLIN);
}

void InputPoller::DispatchInput() {
  // A pending poll would have completed if there were any.
  if (socket_count_ == 0 || is_polling_) return;
  std::array<epoll_event, kEventsPerCall> events;
  for (size_t total = 0; total < kMaxEventsPerTurn; total += events.size()) {
    const size_t count = std::max(epoll_wait(epoll_.get(), events.data(), events.size(), 0), 0);
    for (const epoll_event& event : std::span(events).first(count)) {
      __builtin_prefetch(event.data.ptr);
    }
    for (const epoll_event& event : std::span(events).first(count)) {
      static_cast<InputHandler*>(event.data.ptr)
          ->HandleInput((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0);
    }
    if (count < events.size()) return;
  }
}

void InputPoller::Close() {
  if (is_polling_) ring_.PrepareCancel(this);
}

}  // namespace pinkv
