// What the executor knows of a client. Its requests execute one at a time, in order, and their
// replies are held in the same order.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "server/commands/command.h"
#include "server/execution/refusal.h"
#include "server/execution/request_router.h"
#include "storage/store/key_watch.h"

namespace pinkv {

// Applies to the requests that have been received so far, and is reset when more arrive.
struct RoutingState {
  ReplicaRead replica_read = ReplicaRead::kBeforeReadIndex;  // kForbidden once a read index fails.
  // Shared by consecutive requests, so that a pipeline fails after one timeout. It is kept while
  // the input of a refused pipeline drains.
  MonotonicTime deadline = kNoDeadline;
};

class ClientState : public CommandObserver {
 public:
  // The next two are those of PipelineRefusals, for the running request.
  virtual const Refusal* FindRefusal(std::optional<SlotId> slot, ServingRole role) const = 0;
  virtual void RecordRefusal(std::optional<SlotId> slot, const Refusal& refusal,
                             bool starts_draining) = 0;
  // Refuses the running request and the rest of its batch for an overload, so that FindRefusal
  // covers them. Returns false if their pipeline is exempt, because it has been admitted.
  virtual bool TryRefuseBatch() = 0;
  // While true, the client executes nothing in `generation`: an earlier request may yet be refused.
  virtual bool HasBarrierBefore(WriterGeneration generation) const = 0;
  // Returns once they are sent, and therefore every earlier write is committed.
  virtual Task<> WaitForEarlierReplies() = 0;

  RoutingState routing;
  bool allows_replica_reads = false;
  std::unique_ptr<KeyWatch> watch;  // From WATCH until its block starts.
  // One wait for the copy's WriteThrottle covers the rest of the current batch of requests.
  bool is_write_admitted = false;
  // The running request waits for its admission or its locks, so it has not begun to execute.
  bool is_request_queued = false;

 protected:
  ~ClientState() = default;
};

// Sets `is_request_queued` while it exists.
class QueuedRequestScope {
 public:
  explicit QueuedRequestScope(ClientState& client) : client_(client) {
    client_.is_request_queued = true;
  }
  QueuedRequestScope(const QueuedRequestScope&) = delete;
  QueuedRequestScope& operator=(const QueuedRequestScope&) = delete;
  ~QueuedRequestScope() { client_.is_request_queued = false; }

 private:
  ClientState& client_;
};

}  // namespace pinkv
