// Digests of a copy's content at addresses that the log designates, for comparing copies.
#pragma once

#include <map>
#include <optional>

#include "runtime/async/task_scope.h"
#include "storage/store/replicated_log.h"
#include "storage/store/store_core.h"

namespace pinkv {

// Computes one digest at a time and remembers the latest ones. A copy also replays the records of
// commands that have ended, so a computation begins only once WaitForDigest is called. A request
// that has had no waiter for 5 s is abandoned, which releases its checkpoint's lease.
class DigestTable {
 public:
  explicit DigestTable(StoreCore& core)
      : core_(core), request_changed_(core.runtime), computation_mutex_(core.runtime, 1) {}

  // Announces the digest record that ends at `address`. One of the next two follows.
  void AddRequest(LogAddress address);
  // Leases the newly published checkpoint if it was requested.
  void HandleCheckpoint();
  // Ends the request at `address`, if there is one, because it gets no checkpoint.
  void FailRequest(LogAddress address, Error error);
  // Fails with kNotFound if `address` is applied and its request is abandoned or not remembered.
  // Fails with kAborted if another checkpoint was running there, or the lease was revoked.
  // Fails with a media error, after requesting a scrub, if the checkpoint is damaged.
  Task<Result<ContentDigest>> WaitForDigest(LogAddress address);
  void Clear() { requests_.clear(); }

 private:
  struct Request {
    explicit Request(Runtime& runtime) : last_wait_time(runtime.Now()), scope(runtime) {}
    ~Request() { ReleaseLease(); }
    void ReleaseLease();

    MonotonicTime last_wait_time;
    bool was_awaited = false;
    std::optional<CheckpointLease> lease;
    std::optional<Result<ContentDigest>> result;
    TaskScope scope;
  };

  Task<> RunRequest(Request& request);
  Task<Result<ContentDigest>> ComputeOnceAwaited(const Request& request);
  Task<Result<ContentDigest>> FailOnceAbandoned(const Request& request);
  Task<Result<ContentDigest>> FailOnceRevoked(const Request& request);
  void FinishRequest(Request& request, Result<ContentDigest> result);

  StoreCore& core_;
  Notifier request_changed_;
  Semaphore computation_mutex_;
  std::map<LogAddress, Request> requests_;
};

}  // namespace pinkv
