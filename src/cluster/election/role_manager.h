// A copy's promise, and the role that it holds under that promise.
//
// Invariants:
//   - The primary and the replica, if any, belong to the promised epoch, and at most one exists.
//   - Raising the promise ends every activity of a lower epoch before the call returns.
//
// A promise is not stored when it is made: a starting copy restores it from the other members and
// from etcd. See promise_survey.h, stored_vote.h and journal/volatile-promise.md.
#pragma once

#include <memory>

#include "cluster/election/membership_manager.h"
#include "cluster/election/stored_incarnations.h"
#include "cluster/election/stored_vote.h"
#include "cluster/replication/primary.h"
#include "cluster/replication/replica.h"

namespace pinkv {

class RoleManager {
 public:
  explicit RoleManager(CopyContext& context);

  CopyContext& context() const { return context_; }
  ShardMetadata& metadata() { return metadata_; }
  const ShardMetadata& metadata() const { return metadata_; }
  ReplyBarriers& barriers() { return barriers_; }
  StoredVote& stored_vote() { return stored_vote_; }
  StoredIncarnations& stored_incarnations() { return stored_incarnations_; }
  Notifier& role_changed() { return role_changed_; }
  const Epoch& promised_epoch() const { return promised_epoch_; }
  // False from a restart until the copy holds everything that it may have acknowledged before.
  bool has_caught_up_since_restart() const { return standing_.has_caught_up_since_restart; }
  // Whether its log has all that, and so can stand for it in a seal.
  bool is_trusted() const { return has_caught_up_since_restart() || context_.promise_at_stop; }
  bool is_refusing_log() const { return standing_.refusal_time.has_value(); }
  bool is_outdated() const { return standing_.is_outdated; }
  bool is_log_stalled() const { return standing_.is_stalled; }
  // Updates is_log_stalled(), and notifies role_changed() of it. Call it at every heartbeat.
  void SampleLogProgress();
  // Any suspension may destroy these.
  Primary* primary() const { return primary_.get(); }
  Replica* replica() const { return replica_.get(); }

  bool is_transferring_primary_role() const { return handover_.is_transferring_primary_role; }
  void BeginPrimaryRoleTransfer() { handover_.is_transferring_primary_role = true; }

  // Rejects lower epochs from now on. Has no effect if the promise is already that high.
  void RaisePromise(Epoch epoch);
  // Lets a primary finish its outstanding replies, raises the promise and reports the log. Fails
  // with kConflict if the promise is higher, or if the copy has voted for a rival in that epoch.
  Task<Result<SealReply>> Seal(SealRequest request);
  Result<PromiseReply> DescribePromise() const;
  // Ignores the caller's earlier incarnations from now on, and then describes the promise.
  Task<Result<PromiseReply>> AnswerPromiseRequest(PromiseRequest request);
  // Replaces the current role by a replica. Fails with kConflict if the promise is higher, or if
  // the log has that epoch from another election.
  Status Follow(StreamOpen open, std::unique_ptr<PeerConnection>& connection);
  Task<Status> WaitForReadIndex();

  // True for a limited time after this copy was sealed as primary, until its successor's log stream
  // reports the activation or ends.
  bool IsAwaitingLogStream() const;
  // True if neither a primary nor a candidate has been heard recently.
  bool SuspectsPrimary();
  Result<PollReply> AnswerPoll(PollRequest request);
  // Whether another member agreed in this copy's last poll that the primary has failed.
  bool is_primary_failure_confirmed() const { return is_primary_failure_confirmed_; }
  void set_suspicion_shared(bool is_shared) { is_primary_failure_confirmed_ = is_shared; }

  // Runs `election` until it ends or a higher epoch is promised.
  void StartElection(Task<> election);
  bool is_electing() const { return !election_scope_.empty(); }
  // The steps of that election, in order.
  void BeginCandidacy(const SealRequest& request, MonotonicTime lease_start_time);
  Primary& BecomePrimary(const std::optional<LoggedMembership>& membership);
  // `sealed` lets an epoch that etcd has not activated demote the previous primary later.
  void ActivatePrimary(std::set<CopyId> voters, SealedMembers sealed);
  // Runs `task` until the copy ceases to be the primary.
  void RunWhilePrimary(Task<> task) { primary_scope_.Spawn(std::move(task)); }

  // Ends the role as primary, if held.
  void StepDown();

 private:
  Status CheckEpoch(Epoch epoch) const;
  Status CheckVote(const SealRequest& request) const;
  // Promises `epoch` to that election, and ends a rival one of this copy.
  void RecordVote(Epoch epoch, std::optional<uint64_t> election_id);
  PollReply CastPreVote();
  Task<> DrainPrimary(Epoch next_epoch);
  void ReplaceReplica(std::unique_ptr<Replica> replica);

  CopyContext& context_;
  ShardMetadata metadata_;
  ReplyBarriers barriers_;
  StoredVote stored_vote_;
  StoredIncarnations stored_incarnations_;
  Notifier role_changed_;
  Epoch promised_epoch_;
  std::optional<uint64_t> promised_election_id_;  // Unset for a promise that it has only adopted.
  SealRequest candidacy_;                         // This copy's newest.
  MonotonicTime candidate_deadline_;  // Until then, the copy expects its sealer's log stream.
  MonotonicTime lease_start_time_;
  MonotonicTime successor_deadline_;
  ReplicaLogState standing_;
  LogAddress sampled_durable_address_;
  MonotonicTime log_sample_time_;
  Duration log_stall_duration_{};
  bool is_primary_failure_confirmed_ = false;
  HandoverState handover_;
  uint64_t replica_generation_ = 0;
  std::unique_ptr<Replica> replica_;
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<MembershipManager> membership_;
  TaskScope primary_scope_;
  TaskScope election_scope_;
};

}  // namespace pinkv
