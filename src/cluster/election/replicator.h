// One copy's part in its shard's replication: commit, failover, membership and full sync.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/membership/copy_context.h"
#include "cluster/membership/logged_membership.h"
#include "cluster/replication/reply_barriers.h"

namespace pinkv {

// What the copy may do for clients now.
enum class ServingRole {
  kNone,     // Redirect to FindPrimary(), or wait for role_changed() if there is none.
  kPrimary,  // Execute reads and writes; gate each reply with a ReplyBarrier.
  kReplica,  // Execute reads after WaitForReadIndex.
};

struct ReplicationStatus {
  struct Replica {
    CopyId copy;
    bool is_caught_up = false;  // Connected, complete, trusted and near the end of the log.
    uint64_t lag_bytes = 0;
    bool is_connected = false;  // And complete.
  };

  ServingRole role = ServingRole::kNone;
  Epoch epoch;
  Epoch promised_epoch;
  std::vector<Replica> replicas;  // On the primary.
  std::string detail;             // Why the copy does not serve.
  LatencyHistogram commit_waits;
  bool has_caught_up_since_restart = false;  // It has caught up since its last restart.
  bool follows_primary = false;              // One that is activated and not silent.
  bool has_primary_role = false;             // Even if it cannot serve.
  std::optional<VoterConfiguration> pending_configuration{};  // Its log has it, but not etcd.
};

class FullSync;
class RoleManager;
enum class ElectionKind;

class Replicator {
 public:
  // A new copy joins its shard by itself. It serves nobody until it has restored its promise.
  static Task<Result<std::unique_ptr<Replicator>>> Open(CopyContext& context);
  ~Replicator();

  ServingRole role() const;
  // The epoch in which it is primary or follows one.
  Epoch epoch() const;
  // Once that is true, epoch() is at least every promise that the copy has ever made.
  bool has_restored_promise() const { return full_sync_ != nullptr; }
  // For the next copy of the shard in this process. Nullopt until has_restored_promise().
  std::optional<ClosedCopyState> DescribeClosedCopy() const;
  // See stop_proof.h.
  std::optional<StoppedCopy> DescribeOrderlyStop() const;
  // Fails once another process is known to have opened this copy. role_changed() is notified.
  Status CheckNotReplaced() const;
  // Another copy that is known to serve as primary now; null during a failover or a handover.
  const Member* FindPrimary() const;
  // FindPrimary(), or after kReadIndexTimeout without one, the other copy that etcd names as
  // primary, unless that is known to have failed.
  const Member* FindRedirectTarget() const;
  // Notified when role(), epoch(), one of these two, is_removed() or is_outdated() changes.
  Notifier& role_changed();
  // True while the copy tries to become the primary. Its epoch() changes before it succeeds.
  bool is_electing() const;

  // Called in any role between the arrival of requests and their execution. The flag only starts
  // their clock round early.
  void RecordInput(bool has_time_dependent_write);
  // The round for Transaction::Commit of a write that depends on the time. It starts after the
  // arrival of every request that has executed. Requires the primary role.
  uint64_t RequestClockRound();
  // See ReplyBarriers.
  WriterGeneration generation() const;
  // Requires Store::is_writing(). Call it right after Transaction::Commit, with its outcome.
  // Without writes it starts a confirmation round, which all requests of this turn share.
  ReplyBarrier CreateBarrier(LogAddress required_address, bool has_writes);
  BarrierState GetBarrierState(const ReplyBarrier& barrier) const;
  // Never returns kPending: the barrier fails at `deadline`, or after kBarrierTimeout.
  Task<BarrierState> WaitForBarrier(ReplyBarrier barrier, MonotonicTime deadline = kNoDeadline);
  // The same without a task. Returns false, without an effect, unless `barrier` is pending.
  bool TryWatchBarrier(const ReplyBarrier& barrier, MonotonicTime deadline,
                       BarrierWatcher& watcher);
  // For a caller that waits for the log on a replica that commits may not need. A primary flushes
  // every delayed feed, and a replica asks for its own.
  void FlushFeeds();

  // On a replica: returns once the store shows every write acknowledged before the call. Concurrent
  // calls share a request. Fails by a deadline; the caller then redirects.
  Task<Status> WaitForReadIndex();

  // For shutdown: hands the primary role, if held, to another voter without leaving any outcome
  // unknown, and never takes it again.
  Task<Status> TransferPrimaryRole();

  // True once etcd has confirmed that neither the placement nor the configuration names this copy.
  bool is_removed() const;
  // True shortly after a primary has asked it to discard data. A new copy must take its place.
  bool is_outdated() const;
  // True once the copy is about to close for one of these two reasons.
  bool is_closing() const { return is_removed_ || outdated_time_; }
  ReplicationStatus GetStatus() const;
  // On the primary: whether `copy` is connected and reports its node's indexes at their limit.
  bool IsReplicaMemoryFull(CopyId copy) const;

 private:
  explicit Replicator(std::unique_ptr<RoleManager> role_manager);

  Task<> MaintainRegistration();
  void RecordRegistration(const std::optional<ShardRecord>& replaced_record);
  Task<> RestorePromise();
  void StartParticipating(Epoch promise);
  Task<> WatchClusterView();
  Task<> DetectFailures();
  MonotonicTime GetNextCheckTime() const;
  // How long this copy waits, once it suspects its primary, for a better successor.
  Duration ComputeCandidacyDelay() const;
  void SupervisePrimary();
  void UpdateRedirectTarget();
  // Whether this copy could serve as primary, and whether it may also start a failover.
  bool CanBecomePrimary() const;
  bool IsEligible() const;
  bool IsReplacingPrimary() const;
  bool IsBootstrapDue() const;
  Task<> Elect(ElectionKind kind);
  Task<> AcceptLogStream(std::unique_ptr<PeerConnection> connection);
  Task<> AnswerMembershipRequest(std::unique_ptr<PeerConnection> connection);
  Task<Status> AcceptTakeover(Epoch epoch);
  // Reads the records for a takeover. Returns false if it should do without etcd.
  Task<Result<bool>> RefreshForTakeover();
  Status CheckTakeover(Epoch epoch) const;

  CopyContext& context_;
  std::unique_ptr<RoleManager> role_manager_;
  std::unique_ptr<FullSync> full_sync_;  // Null until the copy has restored its promise.
  MonotonicTime start_time_;
  MonotonicTime next_election_time_;
  std::optional<MonotonicTime> suspicion_time_;  // Since when it has been a possible candidate.
  std::optional<MonotonicTime> rival_reservation_time_;
  std::optional<MonotonicTime> outdated_time_;
  MonotonicTime primary_known_time_;  // When the copy last was a primary, or knew one.
  bool redirects_to_recorded_primary_ = false;
  int refused_takeover_count_ = 0;  // Since the last accepted one.
  std::string last_error_;
  Status registration_status_;          // Of the last attempt, until one has succeeded.
  Incarnation registered_incarnation_;  // At the last success.
  // From then on the copy announces an incarnation that etcd does not have.
  MonotonicTime registration_deadline_;
  bool is_removed_ = false;
  TaskScope scope_;
};

}  // namespace pinkv
