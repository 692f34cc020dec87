// Sends a source's transactions to slots that follow it. Each one commits atomically, exactly once
// and in the order of its slot, through failovers and migrations.
//
// The writer numbers the transactions of each slot, and keeps them until they are committed. A slot
// stores the number of its last one, so it skips those that it gets again.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "tools/backup/cluster_access.h"

namespace pinkv {

class IngestWriter {
 public:
  // Earlier writers of `slots` commit nothing afterwards. Requires BeginFollowing. `cluster`
  // outlives the writer, whose destruction leaves the outcome of its open transactions unknown.
  static Task<Result<std::unique_ptr<IngestWriter>>> Attach(const ClusterAccess& cluster,
                                                            SlotSet slots);
  virtual ~IngestWriter() = default;

  // The position that `slot` had at Attach, or an empty string.
  virtual const std::string& GetAttachedPosition(SlotId slot) const = 0;

  // Adds a data command, whose keys are in `slot`, to that slot's open transaction. Nothing is sent
  // until the caller suspends.
  virtual void AddCommand(SlotId slot, std::span<const std::string_view> arguments) = 0;
  // Ends that transaction, which may have no command, and returns its number among those of all
  // slots, from 1. Unless `position` is empty, it replaces the slot's in the same commit.
  virtual uint64_t EndTransaction(SlotId slot, std::string_view position = {}) = 0;
  // Every transaction with a number up to this one is durable.
  virtual uint64_t committed_count() const = 0;

  // False while the uncommitted transactions take 32 MiB, and after a failure.
  virtual bool HasCapacity() const = 0;
  // Always yields, so that the transactions are sent.
  virtual Task<Status> WaitForCapacity() = 0;
  // Waits until the transactions that have ended before the call are durable.
  virtual Task<Status> Flush() = 0;
  // Flushes, deletes the keys of `slots`, and replaces the position of each in the same commit. No
  // transaction of those slots may end meanwhile.
  virtual Task<Status> ClearSlots(SlotSet slots, std::string position = {}) = 0;

  // The first permanent failure, after which nothing more is sent:
  //   - kInvalidArgument: a command is unknown, has a key of another slot, or got an error reply.
  //   - kConflict: another writer has attached.
  //   - kAborted: the session has ended.
  //   - kDataLoss: a recovery has removed committed transactions.
  //   - Any other code: a slot has been refused for 30 s, or unreachable for 10 minutes.
  virtual const Status& status() const = 0;
};

}  // namespace pinkv
