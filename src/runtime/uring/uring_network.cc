#include "runtime/uring/uring_network.h"

#include <absl/cleanup/cleanup.h>

namespace pinkv {

Task<> UringNetwork::WaitForEvents(int descriptor, unsigned events) {
  struct Poll final : CompletionHandler {
    explicit Poll(Executor& executor) : completed(executor) {}
    void HandleCompletion(const io_uring_cqe& /*completion*/) override {
      completed.NotifyAll();
      kernel_reference.reset();
    }
    Notifier completed;
    std::shared_ptr<Poll> kernel_reference;
  };
  const auto poll = std::make_shared<Poll>(executor());
  poll->kernel_reference = poll;
  // After a cancellation the entry may name a closed or reused descriptor; a poll cannot harm it.
  io_uring_prep_poll_add(ring_.Prepare(poll.get()), descriptor, events);
  const absl::Cleanup cancel = [&] {
    if (poll->kernel_reference) ring_.PrepareCancel(poll.get());
  };
  co_await poll->completed.Wait();
}

}  // namespace pinkv
