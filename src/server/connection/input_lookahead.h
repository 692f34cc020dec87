// A client's close follows all its input, and a connection receives none while a request runs. This
// takes that input from the kernel meanwhile, so that CancelAbandonedRequests learns of the close.
#pragma once

#include "base/memory_quota.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

struct ClientPort;
struct ClientSession;

inline constexpr size_t kMaxLookaheadBytes = 16 * kMiB;

// For the blocking commands of one connection. The buffered input is charged to the client memory.
class InputLookahead {
 public:
  explicit InputLookahead(ClientSession& session);

  // The connection does not receive between these two calls.
  void Start();
  void Stop();
  // Fails once no more input can be buffered, so that a close may go unnoticed. A blocked client is
  // woken then.
  const Status& status() const { return status_; }

 private:
  Task<> BufferInput();
  Status ChargeInput(size_t byte_count);
  Task<> ReleaseReceivedInput();

  ClientSession& session_;
  Status status_;
  MemoryReservation reservation_;
  TaskScope scope_;
};

// A TLS client can close by a record, and keep TCP open. This decrypts the first input behind every
// request that runs for long. Never returns.
Task<> DetectTlsCloses(ClientPort& port);

}  // namespace pinkv
