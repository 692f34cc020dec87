// An event loop's operations on an io_uring of the thread that runs the loop now.
//
// When the loop moves to another thread, its pending operations stay on the old ring. That ring's
// thread forwards their completions through Runtime::Post, and cancels a multishot receive when it
// first delivers. So a move waits for nothing, and its cost does not depend on idle connections.
#pragma once

#include <atomic>
#include <string>

#include "runtime/async/runtime.h"
#include "runtime/uring/kernel_ring.h"
#include "runtime/uring/mailbox.h"

namespace pinkv {

class IoRing;

// A ring, and the mailbox of the only thread that may use it.
struct RingHandle {
  KernelRing* ring = nullptr;
  Mailbox* mailbox = nullptr;
};

// Has at most one pending operation.
class CompletionHandler : private KernelHandler {
 public:
  // Called on the loop's thread. May prepare further operations and destroy this object.
  virtual void HandleCompletion(const io_uring_cqe& completion) = 0;

 protected:
  ~CompletionHandler() = default;

 private:
  friend class IoRing;

  void HandleKernelCompletion(const io_uring_cqe& completion) final;

  // Constant while the operation is pending.
  IoRing* owner_ = nullptr;
  RingHandle handle_;
  uint64_t binding_id_ = 0;
};

// The methods that KernelRing also has work like those.
class IoRing {
 public:
  explicit IoRing(Runtime& loop) : loop_(loop) {}

  // Later operations use `handle`. Call it on the thread that the loop leaves.
  void Bind(RingHandle handle);

  io_uring_sqe* Prepare(CompletionHandler* handler);
  io_uring_sqe* PrepareDiskOperation(CompletionHandler* handler);
  void PrepareReceive(CompletionHandler* handler, int socket);
  // Requires that `handler` has a pending operation.
  void PrepareCancel(CompletionHandler* handler);
  std::string_view GetReceivedBytes(const io_uring_cqe& completion) const;
  // Counts the operations that have a handler, on any ring.
  bool has_pending_operations() const { return pending_count_ > 0; }

 private:
  friend class CompletionHandler;

  OperationId RegisterHandler(CompletionHandler* handler);
  void ForwardCompletion(CompletionHandler& handler, const io_uring_cqe& completion);
  void DeliverCompletion(CompletionHandler& handler, const io_uring_cqe& completion);

  Runtime& loop_;
  RingHandle handle_;
  // Unique in the process. The threads of earlier bindings read it.
  std::atomic<uint64_t> binding_id_ = 0;
  size_t pending_count_ = 0;
  const std::string* forwarded_bytes_ = nullptr;
};

}  // namespace pinkv
