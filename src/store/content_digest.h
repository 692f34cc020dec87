// Digests of a copy's content at addresses that the log designates, for comparing copies.
#pragma once

#include <map>
#include <optional>

#include "io/task_scope.h"
#include "store/store_core.h"

namespace pinkv {

// Summarizes the owned slots' keys, values, expiries and members, as read from disk.
struct ContentDigest {
  uint64_t key_count = 0;
  uint64_t digest = 0;

  bool operator==(const ContentDigest&) const = default;
};

// Computes one digest at a time and remembers the latest ones.
class DigestTable {
 public:
  explicit DigestTable(StoreCore& core) : core_(core), scope_(core.runtime) {}

  // Announces that a checkpoint with the cut `address` has begun for a digest.
  void AddRequest(LogAddress address);
  // Queues the computation if the newly published `checkpoint` was requested.
  void HandleCheckpoint(const Checkpoint& checkpoint);
  // Fails with kNotFound if `address` is applied and no request for it is remembered.
  Task<Result<ContentDigest>> WaitForDigest(LogAddress address);
  void Clear();

 private:
  struct Request {
    bool has_checkpoint = false;
    std::optional<Checkpoint> queued_checkpoint;
    std::optional<Result<ContentDigest>> result;
  };

  Task<> ComputeQueuedDigests();

  StoreCore& core_;
  std::map<LogAddress, Request> requests_;
  TaskScope scope_;
};

}  // namespace pinkv
