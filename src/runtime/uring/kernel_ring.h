// One io_uring instance: submission, completion dispatch and the buffers for receiving.
//
// The kernel posts completions only inside Poll, on the thread that called Enable.
#pragma once

#include <liburing.h>

#include <memory>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/async/executor.h"
#include "runtime/posix/posix.h"

namespace pinkv {

class KernelHandler {
 public:
  // May prepare further operations and destroy the handler.
  virtual void HandleKernelCompletion(const io_uring_cqe& completion) = 0;

 protected:
  ~KernelHandler() = default;
};

// Names an operation on a ring. The tag tells apart operations whose handlers had the same address.
class OperationId {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor)
  OperationId(KernelHandler* handler, uint64_t tag = 0)
      : value_(reinterpret_cast<uintptr_t>(handler) | tag << kAddressBitCount) {}

  uint64_t value() const { return value_; }
  static KernelHandler* GetHandler(const io_uring_cqe& completion) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<KernelHandler*>(completion.user_data &
                                            ((uint64_t{1} << kAddressBitCount) - 1));
  }

 private:
  // Linux maps nothing higher unless a process asks for it.
  static constexpr int kAddressBitCount = 48;

  uint64_t value_;
};

// False if a multishot operation stays active after `completion`.
inline bool IsFinalCompletion(const io_uring_cqe& completion) {
  return (completion.flags & IORING_CQE_F_MORE) == 0;
}

class KernelRing {
 public:
  static Result<std::unique_ptr<KernelRing>> Create();
  KernelRing(const KernelRing&) = delete;
  KernelRing& operator=(const KernelRing&) = delete;
  // Requires that no operation is pending.
  ~KernelRing();

  // Binds the ring to the calling thread.
  void Enable();

  // Returns an entry for the caller to fill with an io_uring_prep function. The handler may be
  // null; otherwise it, and all memory that the entry names, must live until the final completion.
  io_uring_sqe* Prepare(OperationId id);
  // The same, but the entry is held back until ReleaseDiskOperations.
  io_uring_sqe* PrepareDiskOperation(OperationId id);
  // Returns whether there were any.
  bool ReleaseDiskOperations();
  void PrepareCancel(OperationId id);
  // A multishot receive. The handler passes each completion to GetReceivedBytes.
  void PrepareReceive(OperationId id, int socket);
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

  explicit KernelRing(const io_uring& ring);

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
