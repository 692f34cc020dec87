#include "runtime/uring/uring_runtime.h"

#include "runtime/uring/event_loop.h"

namespace pinkv {
namespace {

// A base class, so that the thread outlives the loop.
struct ThreadOwner {
  std::unique_ptr<LoopThread> thread;
};

// Not in the header, because liburing.h defines macros with common names.
class StandaloneLoop final : private ThreadOwner, public EventLoop {
 public:
  StandaloneLoop(std::unique_ptr<LoopThread> own_thread, FileDescriptor epoll)
      : ThreadOwner{std::move(own_thread)}, EventLoop(*thread, std::move(epoll)) {}
  ~StandaloneLoop() override { Shutdown(); }
};

}  // namespace

Result<std::unique_ptr<UringRuntime>> UringRuntime::Create(const EventLoopOptions& options) {
  ASSIGN_OR_RETURN(auto thread, LoopThread::Create(options));
  ASSIGN_OR_RETURN(FileDescriptor epoll, CreateEpollSet());
  return std::make_unique<StandaloneLoop>(std::move(thread), std::move(epoll));
}

void UringRuntime::Run() {
  RunUntil([this] { return std::exchange(is_stop_requested_, false); });
}

void UringRuntime::Stop() {
  Post([this] { is_stop_requested_ = true; });
}

}  // namespace pinkv
