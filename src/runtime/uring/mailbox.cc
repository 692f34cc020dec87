#include "runtime/uring/mailbox.h"

#include <poll.h>
#include <sys/eventfd.h>

namespace pinkv {

Mailbox::Mailbox(KernelRing& ring, FileDescriptor event) : ring_(ring), event_(std::move(event)) {
  WatchEvent();
}

void Mailbox::Post(std::move_only_function<void()> function) {
  // Signaling under the lock keeps `function` from ending the loop while `event_` is in use.
  const std::lock_guard lock(mutex_);
  posted_.push_back(std::move(function));
  if (posted_.size() == 1) eventfd_write(event_.get(), 1);
}

void Mailbox::RunPostedFunctions() {
  if (!std::exchange(is_signaled_, false)) return;
  {
    const std::lock_guard lock(mutex_);
    running_.swap(posted_);
  }
  for (auto& function : running_) function();
  running_.clear();
}

void Mailbox::Close() {
  is_closed_ = true;
  ring_.PrepareCancel(this);
}

// A multishot poll reports every write, so the 64-bit counter never has to be read.
void Mailbox::WatchEvent() {
  io_uring_prep_poll_multishot(ring_.Prepare(this), event_.get(), POLLIN);
}

void Mailbox::HandleKernelCompletion(const io_uring_cqe& completion) {
  if (is_closed_) return;
  is_signaled_ = true;
  if (IsFinalCompletion(completion)) WatchEvent();
}

}  // namespace pinkv
