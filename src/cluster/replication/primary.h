// The copy that writes one epoch's log: a recovered candidate, and after activation the primary.
//
// Invariants:
//   - An address commits only when this copy and a counted voter have it on disk, and only at or
//     after the epoch record.
//   - If the shard has a voter on another host, such a voter has it on disk too. So does a voter in
//     another zone, while one keeps up. See domain_rule.h.
//   - Until etcd has activated a reserved epoch, only provisional voters are counted. See
//     seal_rule.h. An unreserved epoch counts the voters that elected it.
#pragma once

#include <map>
#include <memory>
#include <utility>

#include "cluster/membership/membership_policy.h"
#include "cluster/membership/shard_metadata.h"
#include "cluster/replication/lag_meter.h"
#include "cluster/replication/log_sender.h"
#include "cluster/replication/reply_barriers.h"

namespace pinkv {

class Primary {
 public:
  // Appends the epoch record, with `membership` if there is one, and streams the log to every
  // member. Notifies `role_changed` when is_serving() changes.
  Primary(CopyContext& context, ShardMetadata& metadata, ReplyBarriers& barriers,
          Notifier& role_changed, Epoch epoch, const std::optional<LoggedMembership>& membership);
  ~Primary();

  Epoch epoch() const { return state_.epoch; }
  bool is_activated() const { return state_.is_activated; }
  // The highest promise for which a member has refused this epoch's log.
  Epoch latest_member_promise() const { return state_.latest_member_promise; }
  // True while it accepts client requests.
  bool is_serving() const { return is_serving_; }
  // True if held batches can neither be logged nor discarded in this epoch.
  bool must_step_down() const { return must_step_down_; }
  const Quorum& quorum() const { return state_.quorum; }
  // Notified when quorum() or the local durable address changes.
  Notifier& quorum_changed() { return quorum_changed_; }

  // The other complete copies that have the epoch record on disk. Empty until this copy has too.
  std::set<CopyId> ListReplicasWithEpochRecord() const;
  // Succeeds if this copy has the log on disk through `address`, and is a quorum of the current
  // record together with the complete copies that have it too.
  Status CheckStoredOnQuorum(LogAddress address) const;
  // This copy, and the complete ones that follow it now.
  std::set<CopyId> ListConnectedCopies() const;
  // Appends `membership`, unless the log has that change already. Returns an address that covers
  // it. A failed clock check may discard the record, so call this again after a suspension.
  LogAddress LogMembership(const LoggedMembership& membership);
  // Called once etcd holds this epoch as active, with its other voters. It may be called before
  // that too, with provisional voters that have the epoch record.
  void Activate(std::set<CopyId> voters);
  // No commit waits for the zone of `copy` until it connects.
  void MarkAsFailed(CopyId copy) { failed_copy_ = copy; }
  void SetCountedVoters(std::set<CopyId> voters);
  // Unless `voters` is empty, commits wait for one of them instead of the record's remote voters.
  // They are those of a record that etcd may come to hold. This makes no copy a counted voter.
  void SetPendingRemoteVoters(std::set<CopyId> voters);
  bool has_pending_remote_voters() const { return !pending_remote_voters_.empty(); }
  // Once the record has a node count, nothing commits or is served after the end of the lease. See
  // recovery_fence.h.
  MonotonicTime lease_end() const { return lease_end_; }
  void ExtendLease(MonotonicTime end);
  bool HasLease() const;
  // Stops accepting client requests, permanently.
  void StopServing();
  // Sends every replica its backlog, and delays no feed for `duration`.
  void FlushFeeds(Duration duration);

  // See Replicator.
  void RecordInput(bool has_time_dependent_write);
  uint64_t RequestClockRound();
  ReplyBarrier CreateBarrier(LogAddress required_address, bool has_writes);
  // Passes when every barrier created so far has passed.
  ReplyBarrier GetLastBarrier() const;

  // Whether a member acknowledged within kSuspicionTimeout.
  bool HasRecentAck(bool from_counted_voter) const;
  // False if the shard lacks a member.
  bool HaveAllMembersAcknowledgedSince(MonotonicTime time) const;
  MemberHealthMap GetMemberHealth() const;
  // For a voter, the log that it has not acknowledged as durable. WAIT relies on that.
  uint64_t GetLagBytes(CopyId copy) const;
  bool IsLocalDiskLagging() const;

 private:
  struct Peer {
    std::unique_ptr<LogSender> sender;
    LagMeter lag;
    std::optional<LogAddress> durable_address;  // Of its last acknowledgement as a complete copy.
  };

  Task<> WatchStore();
  Task<> WatchClock();
  Task<> ReleaseRounds();
  Task<> RunTicks();
  void AdvanceCommit();
  // Logs the held batches that may be, and discards the others if their check has failed or has
  // taken `timeout`.
  void AdvanceClockChecks(Duration timeout);
  void RequestStepDown(std::string_view reason);
  void UpdateRemoteVoters();
  void UpdateFeedCandidates();
  void UpdatePreferredVoter();
  bool AreRemoteVotersBlockingCommits() const;
  void UpdatePeers();
  void ProtectDiskReserves();
  void UpdateLogLeases();

  PrimaryState state_;
  Store& store_;
  const ShardMetadata& metadata_;
  ReplyBarriers& barriers_;
  Notifier& role_changed_;
  Notifier quorum_changed_;
  LogAddress epoch_record_end_;
  uint64_t confirmed_round_ = 0;
  uint64_t input_round_ = 1;  // The first one that starts after all input so far.
  std::pair<Revision, Revision> remote_voters_revisions_;  // Of the ShardRecord and the view.
  std::set<CopyId> pending_remote_voters_;
  CopyId failed_copy_;
  // Of the last UpdatePreferredVoter that had an effect.
  Revision assignment_revision_ = 0;
  MonotonicTime assignment_time_;
  MonotonicTime lease_end_;
  bool is_serving_ = false;
  bool has_stopped_serving_ = false;
  bool must_step_down_ = false;
  LagMeter local_lag_;
  std::map<CopyId, Peer> peers_;
  TaskScope scope_;
};

}  // namespace pinkv
