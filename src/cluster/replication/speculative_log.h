// The batches that a primary sends to replicas while its clock gate still holds them, so that the
// clock round and the replica's log write overlap. See journal/speculative-batches.md, and
// tests/model/clock_round.pml for the model.
//
// Only a voter whose acknowledgement confirms a clock round gets such a batch, and logs it only if
// it agrees with the time of the message. It otherwise refuses it, and the stream is rewound.
//
// Invariants:
//   - A batch that any replica has logged has passed its checks, and the primary logs it too.
//   - A sent batch is *unresolved* until the primary has logged it, or each recipient has refused
//     it. It may commit in a later epoch, so its writes are not refused, and this epoch does not
//     reuse its addresses.
#pragma once

#include <deque>
#include <map>

#include "storage/store/store.h"

namespace pinkv {

// Whether a replica with `clock` may log a speculative batch that was sent at `primary_time`.
bool AgreesWithPrimaryTime(ShardClock& clock, UnixMillis primary_time);

class SpeculativeLog {
 public:
  struct EncodedBatch {
    LogAddress begin;
    LogPosition end;
    uint64_t clock_round = 0;
    Buffer bytes;
  };

  SpeculativeLog(Runtime& runtime, Store& store) : runtime_(runtime), store_(store) {}

  // Called for each round that a write waits for, at least once.
  void RecordClockRound(uint64_t round);
  // Encodes the held batches that may be sent in a message with `round`. Returns their end, or that
  // of the log if there are none.
  LogAddress PrepareBatches(uint64_t round);
  // The batch at `address`, which is in the range that PrepareBatches has just returned, and not in
  // the log. It is unresolved from now on.
  const EncodedBatch& TakeBatch(CopyId recipient, LogAddress address);

  // A replica has this epoch's log through `address`. Appends what the local log lacks of it.
  void RecordAcceptance(LogAddress address);
  // `recipient` logs nothing that it was sent from `address` on.
  void RecordRefusal(CopyId recipient, LogAddress address);
  // The batches that `recipient` was sent so far can no longer be refused.
  void RecordDisconnection(CopyId recipient);

  // At least the end of the log.
  LogAddress GetUnresolvedEnd() const;
  bool HasUnresolvedBatches() const { return GetUnresolvedEnd() > store_.log().end().address; }
  // Called after the store has discarded its held batches, none of which was unresolved.
  void Clear();

 private:
  void RemoveLoggedBatches();

  Runtime& runtime_;
  Store& store_;
  std::deque<EncodedBatch> batches_;        // Contiguous. The log may have reached some of them.
  std::map<CopyId, LogAddress> sent_ends_;  // On the current connections.
  LogAddress unanswered_end_;               // On the connections that have ended.
  // The current series of clock rounds.
  uint64_t last_round_ = 0;
  MonotonicTime last_round_time_;
  uint64_t round_count_ = 0;
};

}  // namespace pinkv
