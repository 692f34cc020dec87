// The readiness of client sockets, in an epoll set. A system call on a ring runs all of its pending
// receives, and each of them ends a wait. Input in this set neither wakes the loop nor costs it
// anything until the loop asks for it.
//
// A staggered dispatch serves only one half of the sockets that have input all the time, and the
// next dispatch the other half. Each of their packets then carries the requests of two ticks, as
// with a tick of twice the length, but the batches stay small. See journal/staggered-input.md.
#pragma once

#include "runtime/uring/io_ring.h"

namespace pinkv {

class InputHandler {
 public:
  // More input has arrived, or with `is_closing` its end. It is reported once.
  virtual void HandleInput(bool is_closing) = 0;

 protected:
  ~InputHandler() = default;

 private:
  friend class InputPoller;

  boost::intrusive::list_member_hook<AutoUnlink> postponed_hook_;
  uint64_t dispatch_number_ = 0;  // Of its last call.
  uint8_t parity_ = 0;            // Of the staggered dispatches that serve it.
};

class InputPoller final : private CompletionHandler {
 public:
  // With fewer ready sockets, staggering would add latency and save few packets.
  static constexpr size_t kMinStaggeredSocketCount = 32;

  InputPoller(IoRing& ring, FileDescriptor epoll) : ring_(ring), epoll_(std::move(epoll)) {}

  // `handler` lives until RemoveSocket. Returns false, with errno set, on failure.
  bool AddSocket(int descriptor, InputHandler& handler);
  void RemoveSocket(int descriptor, InputHandler& handler);
  // A muted socket reports only the end of its input. Unmuting reports any that is unread.
  void SetSocketMuted(int descriptor, InputHandler& handler, bool is_muted);

  // Makes the next input end a wait on the ring.
  void RequestWakeup();
  // Calls the handlers of the sockets with new input. With `is_staggered` it may postpone some to
  // the next call, which must then follow without a wakeup.
  void DispatchInput(bool is_staggered);
  bool has_postponed_input() const { return !postponed_.empty(); }
  // Cancels its operation on the ring.
  void Close();

 private:
  static constexpr uint64_t kStaggerPeriod = 2;

  using HandlerList = boost::intrusive::list<
      InputHandler, boost::intrusive::constant_time_size<false>,
      boost::intrusive::member_hook<InputHandler, decltype(InputHandler::postponed_hook_),
                                    &InputHandler::postponed_hook_>>;

  void HandleCompletion(const io_uring_cqe& /*completion*/) override { is_polling_ = false; }
  void DispatchNewInput(bool is_staggered);
  bool MayPostpone(const InputHandler& handler) const;
  void CallHandler(InputHandler& handler, bool is_closing) const;

  IoRing& ring_;
  FileDescriptor epoll_;
  size_t socket_count_ = 0;
  bool is_polling_ = false;
  uint8_t next_parity_ = 0;
  uint64_t dispatch_number_ = kStaggerPeriod;
  HandlerList postponed_;
};

}  // namespace pinkv
