// One io_uring instance: submission, completion dispatch and the buffers for receiving.
//
// The kernel posts completions only inside Poll, on the thread that called Enable.
#pragma once

#include <liburing.h>

#include <memory>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "io/executor.h"
#include "io/posix.h"

namespace pinkv {

class CompletionHandler {
 public:
  // May prepare further operations and destroy the handler.
  virtual void HandleCompletion(const io_uring_cqe& completion) = 0;

 protected:
  ~CompletionHandler() = default;
};

// False if a multishot operation stays active after `completion`.
inline bool IsFinalCompletion(const io_uring_cqe& completion) {
  return (completion.flags & IORING_CQE_F_MORE) == 0;
}

class IoRing {
 public:
  static Result<std::unique_ptr<IoRing>> Create();
  IoRing(const IoRing&) = delete;
  IoRing& operator=(const IoRing&) = delete;
  // Requires that no operation is pending.
  ~IoRing();

  // Binds the ring to the calling thread. A nonzero `socket_worker_count` limits the kernel threads
  // that execute socket operations with IOSQE_ASYNC.
  void Enable(unsigned socket_worker_count);

  // Returns an entry for the caller to fill with an io_uring_prep function. `handler` may be null;
  // otherwise it, and all memory that the entry names, must live until the final completion.
  io_uring_sqe* Prepare(CompletionHandler* handler);
  // The same, but the entry is held back until ReleaseDiskOperations.
  io_uring_sqe* PrepareDiskOperation(CompletionHandler* handler);
  // Returns whether there were any.
  bool ReleaseDiskOperations();
  void PrepareCancel(CompletionHandler* handler);
  // A multishot receive. The handler passes each completion to GetReceivedBytes.
  void PrepareReceive(CompletionHandler* handler, int socket);
  // Valid until the handler returns.
  std::string_view GetReceivedBytes(const io_uring_cqe& completion) const;

  void Submit();
  // Submits, waits up to `timeout` for `min_count` completions, and calls the handlers. Returns the
  // number of completions. The kernel may hold back some that are ready: see kCompletionBatchSize.
  size_t Poll(Duration timeout, unsigned min_count = 1);
  bool has_pending_operations() const { return pending_count_ > 0; }

  // Since Linux 6.13 one system call processes about 20 events. If Poll returns at least this
  // many completions, more may be ready.
  static constexpr size_t kCompletionBatchSize = 16;

 private:
  struct ReceiveBuffers;

  explicit IoRing(const io_uring& ring);

  Status RegisterReceiveBuffers();
  void ProvideReceiveBuffer(uint16_t index);
  io_uring_sqe* GetSubmissionEntry();
  void Enter(unsigned min_completion_count, unsigned flags, Duration timeout);

  io_uring ring_;
  std::unique_ptr<ReceiveBuffers> receive_buffers_;
  std::vector<io_uring_sqe> disk_operations_;
  size_t pending_count_ = 0;
};

}  // namespace pinkv
