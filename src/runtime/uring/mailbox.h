// Functions that other threads post to an event loop.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "runtime/uring/kernel_ring.h"

namespace pinkv {

class Mailbox final : private KernelHandler {
 public:
  // `event` is an eventfd.
  Mailbox(KernelRing& ring, FileDescriptor event);

  // Thread-safe. Interrupts KernelRing::Poll.
  void Post(std::move_only_function<void()> function);
  // Calls the functions that were posted before the last KernelRing::Poll, in order.
  void RunPostedFunctions();
  // While true, no later Post interrupts a poll, so the thread must not sleep.
  bool is_signaled() const { return is_signaled_; }
  // Cancels the mailbox's operation on the ring.
  void Close();

 private:
  void WatchEvent();
  void HandleKernelCompletion(const io_uring_cqe& completion) override;

  KernelRing& ring_;
  FileDescriptor event_;
  bool is_signaled_ = false;
  bool is_closed_ = false;
  std::vector<std::move_only_function<void()>> running_;
  std::mutex mutex_;
  std::vector<std::move_only_function<void()>> posted_;
};

}  // namespace pinkv
