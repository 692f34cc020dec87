// Appends the source's records after an import's cut to the target's log, and prepares the import.
//
// Invariant: the target's log has each of the slots' records before address_ exactly once.
#pragma once

#include <functional>

#include "cluster/migration/ownership_log.h"
#include "cluster/migration/source_shard.h"
#include "cluster/migration/tail_credit.h"

namespace pinkv {

class TailReceiver {
 public:
  // Requires a pending import, whose files end at `cut`. `recovery_epoch` is that of the source's
  // record from before the files were leased.
  TailReceiver(OwnershipLog& log, OperationId operation, LogAddress cut, Epoch recovery_epoch);

  // The end of the received part of the source's log that is known to be committed.
  LogAddress committed_address() const { return committed_address_; }
  // True from a failure to confirm the migration until the next success. No handoff is possible.
  bool is_unconfirmed() const { return is_unconfirmed_; }

  TailCredit& credit() { return credit_; }

  // Appends what `exporter` has applied so far.
  Task<Status> CatchUp(PeerAddress exporter);
  // Follows one tail stream of the source's primary. Returns its decision once it has handed off.
  Task<Result<HandoffOutcome>> FollowPrimary();

 private:
  // `pinkv recover-shard` discards committed records, and reuses their addresses.
  Status CheckSourceHistory(const ShardRecord& source) const;
  // Fails unless etcd shows that history and the operation as unfinished, and the shards' times
  // agree.
  Task<Status> ConfirmMigration();
  Task<Status> CheckTimes();
  Task<Result<std::unique_ptr<PeerConnection>>> OpenStream(PeerAddress copy,
                                                           MigrationRequest request);
  // Appends records until another kind of message arrives, and returns that. A backlog needs
  // `limits_window`, or its sender would fill its link whenever the socket buffers have room.
  Task<Result<TailMessage>> ReceiveRecords(PeerConnection& connection, bool limits_window);
  // Meanwhile nothing is received, so TCP's window passes the lack of credit on to the sender.
  Task<Status> WaitForCredit();
  Task<Result<TailMessage>> AnswerRounds(PeerConnection& connection);
  // Fails once `connection` has been silent for kPeerTimeout, or `is_replaced` returns true.
  Task<Result<TailMessage>> WatchStream(const PeerConnection& connection,
                                        std::function<bool()> is_replaced);

  OwnershipLog& log_;
  CopyContext& context_;
  OperationId operation_;
  IncomingSlots incoming_;
  SourceShard source_;
  Epoch recovery_epoch_;
  LogAddress address_;
  LogAddress committed_address_;
  TailCredit credit_;
  LogAddress appended_end_;  // In the target's log.
  // Set if the source had not committed the records before address_ when it sent them.
  std::optional<Epoch> uncommitted_epoch_;
  // A failure of CheckTimes is transient until then.
  MonotonicTime time_check_deadline_ = kNoDeadline;
  bool is_receiving_ = false;
  bool is_unconfirmed_ = false;
};

}  // namespace pinkv
