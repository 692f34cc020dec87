// Functions that other threads post to an event loop.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "io/io_ring.h"

namespace pinkv {

class Mailbox final : private CompletionHandler {
 public:
  // `event` is an eventfd.
  Mailbox(IoRing& ring, FileDescriptor event);

  // Thread-safe. Interrupts IoRing::Poll.
  void Post(std::move_only_function<void()> function);
  // Calls the functions that were posted before the last IoRing::Poll, in order.
  void RunPostedFunctions();
  // Cancels the mailbox's operation on the ring.
  void Close();

 private:
  void WatchEvent();
  void HandleCompletion(const io_uring_cqe& completion) override;

  IoRing& ring_;
  FileDescriptor event_;
  bool is_signaled_ = false;
  bool is_closed_ = false;
  std::vector<std::move_only_function<void()>> running_;
  std::mutex mutex_;
  std::vector<std::move_only_function<void()>> posted_;
};

}  // namespace pinkv
