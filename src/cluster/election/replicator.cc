#include "cluster/election/replicator.h"

#include "base/check.h"
#include "base/logging.h"
#include "cluster/election/election.h"
#include "cluster/election/primary_load_graph.h"
#include "cluster/election/promise_survey.h"
#include "cluster/election/stop_proof.h"
#include "cluster/membership/heartbeat_schedule.h"
#include "cluster/membership/log_copy.h"
#include "cluster/membership/recovery_fence.h"
#include "cluster/membership/registration.h"
#include "cluster/membership/succession.h"
#include "cluster/membership/timeouts.h"
#include "cluster/sync/full_sync.h"
#include "cluster/sync/log_relay.h"
#include "cluster/sync/slot_sizes.h"

namespace pinkv {
namespace {

// How long a new shard waits for its first node and for all of its copies.
constexpr Duration kBootstrapTimeout = 5s;
// How long a starting copy waits for etcd, before it asks the members to store its incarnation.
constexpr Duration kRegistrationTimeout = 1s;
// How long a primary tolerates another copy's reservation that does not seal it.
constexpr Duration kReservationTimeout = 1s;
// An outdated copy redirects for this long, so that clients refresh their slot maps.
constexpr Duration kOutdatedGracePeriod = 2s;
constexpr Duration kRoleTransferTimeout = 5s;
constexpr Duration kTakeoverPreparationTimeout = 50ms;
// Clients would wait about as long for the activation.
constexpr Duration kTakeoverEtcdTimeout = 200ms;
// A link that is always slow must not prevent a handover.
constexpr int kMaxTakeoverRefusals = 5;

// How long the other voters let the preferred successor go first. It covers the difference between
// the times at which they suspect the primary.
constexpr Duration kCandidacyDelay = 3 * kHeartbeatInterval;
// For a first poll that another replica denies because it notices the failure slightly later.
constexpr Duration kEarlyRetryDelay = 5ms;

Duration AddJitter(Runtime& runtime, Duration delay) {
  return delay + Duration(runtime.GetRandom() % (2 * delay.count()));
}

// A voter that replaces itself counts as a lost disk. So it first leaves its primary the time to
// demote it, which runs only while etcd answers.
Task<> MarkAsOutdated(RoleManager& role_manager, std::optional<MonotonicTime>& outdated_time) {
  constexpr int kMinReadCount = 4;  // As many round trips as an activation and a demotion.
  Runtime& runtime = role_manager.context().runtime;
  ShardMetadata& metadata = role_manager.metadata();
  MonotonicTime deadline;
  for (int read_count = 0; read_count < kMinReadCount || runtime.Now() < deadline; ++read_count) {
    const Member* self = metadata.record().FindMember(role_manager.context().self.copy);
    if (self == nullptr || !self->is_voter) break;
    if (!co_await metadata.Refresh()) {
      read_count = 0;
      deadline = runtime.Now() + 2 * kDemotionLag;
    }
    if (runtime.Now() < deadline) co_await runtime.Sleep(kCaughtUpLag);
  }
  outdated_time = runtime.Now();
}

}  // namespace

Task<Result<std::unique_ptr<Replicator>>> Replicator::Open(CopyContext& context) {
  auto role_manager = std::make_unique<RoleManager>(context);
  CO_RETURN_IF_ERROR(co_await role_manager->stored_vote().Load());
  CO_RETURN_IF_ERROR(co_await role_manager->stored_incarnations().Load());
  co_return std::unique_ptr<Replicator>(new Replicator(std::move(role_manager)));
}

Replicator::Replicator(std::unique_ptr<RoleManager> role_manager)
    : context_(role_manager->context()),
      role_manager_(std::move(role_manager)),
      registration_status_(MakeError(ErrorCode::kUnavailable, "waiting for etcd")),
      registration_deadline_(context_.runtime.Now() + kRegistrationTimeout),
      scope_(context_.runtime) {
  scope_.Spawn(WatchClusterView());
  scope_.Spawn(MaintainRegistration());
  scope_.Spawn(RestorePromise());
  scope_.Spawn(context_.peers.Serve(PeerService::kMembership,
                                    std::bind_front(&Replicator::AnswerMembershipRequest, this)));
}

Replicator::~Replicator() = default;

ServingRole Replicator::role() const {
  if (context_.store.failure()) return ServingRole::kNone;
  if (const Primary* primary = role_manager_->primary()) {
    return primary->is_serving() ? ServingRole::kPrimary : ServingRole::kNone;
  }
  const Member* self = role_manager_->metadata().record().FindMember(context_.self.copy);
  const bool is_replica = FindPrimary() != nullptr && !role_manager_->IsAwaitingLogStream() &&
                          self != nullptr && self->is_voter &&
                          role_manager_->has_caught_up_since_restart() &&
                          context_.store.state() == StoreState::kComplete;
  return is_replica ? ServingRole::kReplica : ServingRole::kNone;
}

Epoch Replicator::epoch() const { return role_manager_->promised_epoch(); }

std::optional<ClosedCopyState> Replicator::DescribeClosedCopy() const {
  if (!has_restored_promise()) return std::nullopt;
  return ClosedCopyState{epoch(), role_manager_->metadata().incarnations()};
}

std::optional<StoppedCopy> Replicator::DescribeOrderlyStop() const {
  return DescribeStoppedCopy(*role_manager_);
}

Status Replicator::CheckNotReplaced() const {
  return role_manager_->metadata().incarnations().CheckNotReplaced();
}

bool Replicator::is_electing() const { return role_manager_->is_electing(); }

const Member* Replicator::FindPrimary() const {
  const Replica* replica = role_manager_->replica();
  if (replica != nullptr && replica->is_primary_activated()) return &replica->primary();
  const ShardRecord& record = role_manager_->metadata().record();
  // A client that has learned of the successor gives up on the requests that this copy holds.
  const bool is_sealer_activated = role_manager_->IsAwaitingLogStream() &&
                                   record.epoch == epoch() && record.primary != context_.self.copy;
  // No primary streams to a copy that has left the shard.
  const bool is_member = record.FindMember(context_.self.copy) != nullptr;
  const bool is_refusing = role_manager_->is_refusing_log() && record.primary != context_.self.copy;
  return is_sealer_activated || !is_member || is_refusing ? record.FindMember(record.primary)
                                                          : nullptr;
}

const Member* Replicator::FindRedirectTarget() const {
  if (const Member* primary = FindPrimary()) return primary;
  const ShardRecord& record = role_manager_->metadata().record();
  return redirects_to_recorded_primary_ && record.primary != context_.self.copy
             ? record.FindMember(record.primary)
             : nullptr;
}

void Replicator::UpdateRedirectTarget() {
  const MonotonicTime now = context_.runtime.Now();
  if (role_manager_->primary() != nullptr || FindPrimary() != nullptr) primary_known_time_ = now;
  const ShardRecord& record = role_manager_->metadata().record();
  const Member* primary = record.FindMember(record.primary);
  const bool is_failover_expected = record.epoch < std::max(record.reserved_epoch, epoch()) ||
                                    (IsEligible() && role_manager_->is_primary_failure_confirmed());
  const bool redirects = now - primary_known_time_ >= kReadIndexTimeout && !is_failover_expected &&
                         primary != nullptr &&
                         !context_.cluster.view()->HasNodeFlag(primary->node, &NodeRecord::is_down);
  if (std::exchange(redirects_to_recorded_primary_, redirects) != redirects) {
    role_changed().NotifyAll();
  }
}

Notifier& Replicator::role_changed() { return role_manager_->role_changed(); }

void Replicator::RecordInput(bool has_time_dependent_write) {
  if (Primary* primary = role_manager_->primary()) primary->RecordInput(has_time_dependent_write);
}

uint64_t Replicator::RequestClockRound() {
  PINKV_CHECK(role_manager_->primary() != nullptr);
  return role_manager_->primary()->RequestClockRound();
}

WriterGeneration Replicator::generation() const { return role_manager_->barriers().generation(); }

ReplyBarrier Replicator::CreateBarrier(LogAddress required_address, bool has_writes) {
  PINKV_CHECK(role_manager_->primary() != nullptr);
  return role_manager_->primary()->CreateBarrier(required_address, has_writes);
}

BarrierState Replicator::GetBarrierState(const ReplyBarrier& barrier) const {
  return role_manager_->barriers().GetState(barrier);
}

Task<BarrierState> Replicator::WaitForBarrier(ReplyBarrier barrier, MonotonicTime deadline) {
  const MonotonicTime now = context_.runtime.Now();
  return role_manager_->barriers().Wait(barrier, std::min(deadline, now + kBarrierTimeout) - now);
}

bool Replicator::TryWatchBarrier(const ReplyBarrier& barrier, MonotonicTime deadline,
                                 BarrierWatcher& watcher) {
  deadline = std::min(deadline, context_.runtime.Now() + kBarrierTimeout);
  return role_manager_->barriers().TryWatch(barrier, deadline, watcher);
}

void Replicator::FlushFeeds() {
  if (Primary* primary = role_manager_->primary()) primary->FlushFeeds(kHeartbeatInterval);
  if (Replica* replica = role_manager_->replica()) replica->RequestReadIndex();
}

Task<Status> Replicator::WaitForReadIndex() { return role_manager_->WaitForReadIndex(); }

Task<Status> Replicator::TransferPrimaryRole() {
  role_manager_->BeginPrimaryRoleTransfer();
  if (role_manager_->primary() == nullptr && !role_manager_->is_electing()) co_return {};
  // The successor may need this copy until it is activated, and clients until they are redirected.
  // A provisional successor reports itself as activated, but counts only this copy.
  const auto is_successor_provisional = [&] {
    const Replica* replica = role_manager_->replica();
    return role_manager_->metadata().record().epoch < epoch() &&
           (replica == nullptr || !replica->is_election_unreserved());
  };
  const MonotonicTime deadline = context_.runtime.Now() + kRoleTransferTimeout;
  while (FindPrimary() == nullptr || role_manager_->is_electing() || is_successor_provisional() ||
         role_manager_->barriers().has_waiters()) {
    co_await role_changed().WaitFor(kHeartbeatInterval);
    if (context_.runtime.Now() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout, "no voter of shard {} took over within {} s",
                          context_.shard, kRoleTransferTimeout / 1s);
    }
  }
  co_return {};
}

bool Replicator::is_removed() const { return is_removed_; }

bool Replicator::is_outdated() const {
  return outdated_time_ && context_.runtime.Now() - *outdated_time_ >= kOutdatedGracePeriod;
}

bool Replicator::IsReplicaMemoryFull(CopyId copy) const {
  const Primary* primary = role_manager_->primary();
  const StreamAck* ack = primary != nullptr ? primary->quorum().FindAck(copy) : nullptr;
  return ack != nullptr && ack->is_memory_full.value_or(false);
}

ReplicationStatus Replicator::GetStatus() const {
  ReplicationStatus status{.role = role(),
                           .epoch = epoch(),
                           .promised_epoch = role_manager_->promised_epoch(),
                           .commit_waits = role_manager_->barriers().wait_times(),
                           .has_caught_up_since_restart = role_manager_->is_trusted()};
  const Primary* primary = role_manager_->primary();
  status.has_primary_role = primary != nullptr;
  if (primary != nullptr) {
    for (const auto [copy, health] : primary->GetMemberHealth()) {
      status.replicas.push_back({copy, health == MemberHealth::kCaughtUp,
                                 primary->GetLagBytes(copy),
                                 primary->quorum().FindAck(copy) != nullptr});
    }
  }
  const Replica* replica = role_manager_->replica();
  status.follows_primary = replica != nullptr && replica->is_primary_activated();
  if (status.role != ServingRole::kNone) return status;
  const ShardMetadata& metadata = role_manager_->metadata();
  const auto membership = FindLoggedMembership(context_.store).value_or(std::nullopt);
  if (membership && IsPending(metadata.record(), *membership)) {
    status.pending_configuration = GetConfiguration(*membership);
  }
  if (const auto& failure = context_.store.failure()) {
    status.detail = failure->message;
  } else if (primary != nullptr && !primary->HasLease()) {
    status.detail = "it reaches neither etcd, nor all members, nor most nodes";
  } else if (primary != nullptr) {
    const bool is_replaying = primary->is_activated() && !context_.store.is_writing();
    status.detail = is_replaying ? "replaying the log" : "waiting for a second voter";
    const Status quorum = CheckQuorum(metadata.record(), primary->ListConnectedCopies());
    if (!quorum && metadata.IsMembershipLogged()) status.detail += ": " + quorum.error().message;
  } else if (full_sync_ && context_.store.state() == StoreState::kSeeding) {
    const std::string delay = full_sync_->DescribeDelay();
    status.detail = delay.empty() ? "full sync in progress" : "full sync: " + delay;
  } else {
    status.detail = FindPrimary() != nullptr ? "catching up" : last_error_;
  }
  return status;
}

Task<> Replicator::WatchClusterView() {
  while (true) {
    const Revision revision = role_manager_->metadata().versioned_record().revision;
    role_manager_->metadata().MergeClusterView();
    // A recovery waits for this, also on a copy that cannot restore its promise.
    if (!has_restored_promise())
      role_manager_->RaisePromise(GetFenceEpoch(role_manager_->metadata().record()));
    if (role_manager_->metadata().versioned_record().revision != revision)
      role_changed().NotifyAll();
    co_await context_.cluster.changed().Wait();
  }
}

Task<> Replicator::MaintainRegistration() {
  ShardMetadata& metadata = role_manager_->metadata();
  std::optional<ShardRecord> replaced_record;
  while (true) {
    const Result<Registration> registration =
        co_await RegisterCopy(context_, metadata, replaced_record);
    if (!registration) {
      last_error_ = fmt::format("cannot register in etcd: {}", registration.error());
      if (!registration_status_) registration_status_.error().message = last_error_;
      const bool is_conflict = registration.error().code == ErrorCode::kConflict;
      if (!CheckNotReplaced()) co_return;
      if (!is_conflict) registration_deadline_ = {};
      co_await context_.runtime.Sleep(AddJitter(context_.runtime, is_conflict ? 5ms : 200ms));
      continue;
    }
    if (*registration == Registration::kRemoved) break;
    RecordRegistration(std::exchange(replaced_record, std::nullopt));
    do {
      co_await role_changed().WaitFor(1s);
    } while (IsRegistered(context_, metadata.record()) && IsIncarnationRegistered(metadata) &&
             registered_incarnation_ == metadata.incarnations().own());
  }
  is_removed_ = true;
  role_changed().NotifyAll();
}

void Replicator::RecordRegistration(const std::optional<ShardRecord>& replaced_record) {
  const ShardMetadata& metadata = role_manager_->metadata();
  const Incarnation& own = metadata.incarnations().own();
  // The copy may have passed another process's incarnation during the swap.
  registered_incarnation_ = IsIncarnationRegistered(metadata) ? own : Incarnation{};
  if (std::optional<StoppedCopy>& stop = context_.unproven_stop; stop && !registration_status_) {
    stop = replaced_record ? ApplyRegistration(*stop, *replaced_record, own) : std::nullopt;
    if (stop) scope_.Spawn(ProveOrderlyStop(*role_manager_));
  }
  registration_status_ = {};
  role_changed().NotifyAll();
}

Task<> Replicator::RestorePromise() {
  PromiseSurvey survey(*role_manager_);
  const auto wait_for = [&](Notifier& notifier) -> Task<bool> {
    co_return co_await notifier.WaitFor(kHeartbeatInterval);
  };
  MonotonicTime next_report_time = context_.runtime.Now() + kPeerTimeout;
  std::string logged_error;
  while (!is_removed_) {
    ShardMetadata& metadata = role_manager_->metadata();
    const Incarnation& own = metadata.incarnations().own();
    const bool may_survey = registration_status_ || !metadata.UsesIncarnations() ||
                            context_.runtime.Now() >= registration_deadline_;
    if (may_survey) metadata.UpdateOwnIncarnation(/*has_read_etcd=*/false);
    const bool is_confirmed = registration_status_ && registered_incarnation_ == own;
    Result<Epoch> promise = MakeError(ErrorCode::kUnavailable, "it is no member yet");
    if (is_confirmed || (may_survey && IsRegistered(context_, metadata.record()))) {
      promise = survey.Advance(is_confirmed);
    }
    if (promise) {
      if (!is_confirmed) context_.runtime.ReachProbe("replication.started_unconfirmed");
      co_return StartParticipating(*promise);
    }
    if (!may_survey) {
      last_error_ = registration_status_.error().message;
    } else if (registration_status_) {
      last_error_ = promise.error().message;
    } else {
      last_error_ =
          fmt::format("{}; without etcd, {}", registration_status_.error(), promise.error());
    }
    if (context_.runtime.Now() >= next_report_time) {
      if (std::exchange(logged_error, last_error_) != last_error_) {
        LogInfo("{}: does not vote yet: {}", context_.GetName(), last_error_);
      }
      if (is_confirmed) (void)co_await survey.ReportRollback();
      next_report_time = context_.runtime.Now() + kPeerTimeout;
      continue;
    }
    co_await Race(context_.runtime, wait_for(survey.changed()), wait_for(role_changed()));
  }
}

// `promise` covers every one that the copy made before its restart. Only now may it vote or follow.
void Replicator::StartParticipating(Epoch promise) {
  role_manager_->metadata().incarnations().Finalize();
  role_manager_->RaisePromise(promise);
  start_time_ = primary_known_time_ = context_.runtime.Now();
  last_error_ = "waiting for a primary";
  full_sync_ = std::make_unique<FullSync>(context_, role_manager_->metadata());
  scope_.Spawn(context_.peers.Serve(PeerService::kLogStream,
                                    std::bind_front(&Replicator::AcceptLogStream, this)));
  role_changed().NotifyAll();
  scope_.Spawn(DetectFailures());
  scope_.Spawn(SucceedClosedCopies(context_, role_manager_->metadata()));
}

Task<> Replicator::DetectFailures() {
  TaskScope outdated_scope(context_.runtime);
  Epoch known_reserved_epoch = role_manager_->metadata().record().reserved_epoch;
  while (true) {
    co_await role_changed().Wait(GetNextCheckTime());
    // Heartbeats that arrived during a pause of this process are read first.
    co_await context_.runtime.WaitForEndOfTurn();
    if (!CheckNotReplaced()) {
      role_manager_->StepDown();
      co_return role_changed().NotifyAll();
    }
    if (!role_manager_->is_outdated() || !role_manager_->is_refusing_log()) {
      outdated_scope.CancelAll();
      outdated_time_.reset();
    } else if (!outdated_time_ && outdated_scope.empty()) {
      outdated_scope.Spawn(MarkAsOutdated(*role_manager_, outdated_time_));
    }
    role_manager_->RaisePromise(GetFenceEpoch(role_manager_->metadata().record()));
    role_manager_->SampleLogProgress();
    UpdateRedirectTarget();
    const ShardRecord& record = role_manager_->metadata().record();
    // A rival vetoes only once it has etcd's reply, which may follow the watch event.
    if (std::exchange(known_reserved_epoch, record.reserved_epoch) < record.reserved_epoch &&
        record.reserved_epoch > epoch() && record.reserved_by != context_.self.copy) {
      next_election_time_ = std::max(next_election_time_, context_.runtime.Now() + kCandidacyDelay);
    }
    if (role_manager_->is_electing()) continue;
    if (role_manager_->primary() != nullptr) SupervisePrimary();
    if (role_manager_->is_electing() || !role_manager_->SuspectsPrimary() || !IsEligible()) {
      suspicion_time_.reset();
      continue;
    }
    const MonotonicTime now = context_.runtime.Now();
    if (!suspicion_time_) {
      suspicion_time_ = now;
      next_election_time_ = std::max(next_election_time_, now + ComputeCandidacyDelay());
    }
    if (now >= next_election_time_) role_manager_->StartElection(Elect(ElectionKind::kFailover));
  }
}

MonotonicTime Replicator::GetNextCheckTime() const {
  const MonotonicTime now = context_.runtime.Now();
  Duration delay = GetNextHeartbeatTime(now) - now;
  if (next_election_time_ > now) delay = std::min(delay, next_election_time_ - now);
  if (Replica* replica = role_manager_->replica(); replica != nullptr && replica->is_connected()) {
    const Duration remaining = kSuspicionTimeout - replica->MeasureSilence();
    if (remaining > Duration{}) delay = std::min(delay, remaining);
  }
  return now + delay;
}

Duration Replicator::ComputeCandidacyDelay() const {
  const Store& store = context_.store;
  const ShardMetadata& metadata = role_manager_->metadata();
  // A copy that is being replaced may have much log to apply before it could serve.
  if (store.is_apply_deferred() ||
      (!IsPlaced(metadata.placement(), context_.self.node) &&
       store.log().end().address - store.applied().address > kMaxUnappliedBytes)) {
    return kPeerTimeout;
  }
  // It could change no voter, and would soon hand over.
  if (DoesEtcdFailLocally(context_)) return 2 * kCandidacyDelay;
  if (metadata.record().primary == context_.self.copy) return {};
  const std::string successor = FindPreferredSuccessor(context_.cluster.view(), context_.shard);
  return successor.empty() || successor == context_.self.node ? Duration{} : kCandidacyDelay;
}

void Replicator::SupervisePrimary() {
  const ShardRecord& record = role_manager_->metadata().record();
  const MonotonicTime now = context_.runtime.Now();
  const Primary& primary = *role_manager_->primary();
  if (context_.store.failure() || record.epoch > epoch() || primary.must_step_down()) {
    role_manager_->StepDown();
  } else if (std::max(record.reserved_epoch, primary.latest_member_promise()) <= epoch()) {
    rival_reservation_time_.reset();
  } else if (!rival_reservation_time_) {
    rival_reservation_time_ = now;
  } else if (now - *rival_reservation_time_ >= kReservationTimeout) {
    // The reservation blocks voter changes, and restarted copies reject this epoch.
    rival_reservation_time_.reset();
    if (record.reserved_epoch <= epoch() && !primary.HasRecentAck(/*from_counted_voter=*/true)) {
      // The rival may be serving, so only a pre-vote may depose it.
      return role_manager_->RaisePromise(primary.latest_member_promise());
    }
    context_.runtime.ReachProbe("failover.superseding_reservation");
    role_manager_->StartElection(Elect(ElectionKind::kTakeoverWithoutEtcd));
  }
}

bool Replicator::CanBecomePrimary() const {
  const ShardRecord& record = role_manager_->metadata().record();
  const Member* self = record.FindMember(context_.self.copy);
  return self != nullptr && context_.store.state() == StoreState::kComplete &&
         !context_.store.failure() && !role_manager_->is_transferring_primary_role() &&
         !role_manager_->is_log_stalled() &&
         !(role_manager_->is_outdated() && role_manager_->is_refusing_log()) &&
         (record.epoch != Epoch{} || IsBootstrapDue());
}

bool Replicator::IsEligible() const {
  return CanBecomePrimary() &&
         !IsLearnerCandidate(role_manager_->metadata().record(), context_.self.copy);
}

bool Replicator::IsReplacingPrimary() const {
  const ShardMetadata& metadata = role_manager_->metadata();
  const Member* self = metadata.record().FindMember(context_.self.copy);
  return self != nullptr && metadata.IsMembershipLogged() &&
         !IsSuperseded(metadata.record(), *self) &&
         ReplacesPrimaryInItsDomain(metadata.record(), metadata.placement(),
                                    *context_.cluster.view(), *self);
}

bool Replicator::IsBootstrapDue() const {
  const std::vector<std::string>& nodes = role_manager_->metadata().placement().nodes;
  return context_.runtime.Now() - start_time_ >= kBootstrapTimeout ||
         (!nodes.empty() && nodes.front() == context_.self.node &&
          role_manager_->metadata().record().members.size() >= nodes.size());
}

Task<> Replicator::Elect(ElectionKind kind) {
  const Epoch previous_promise = epoch();
  const Status status = co_await RunElection(*role_manager_, kind);
  role_changed().NotifyAll();
  if (status) co_return;
  if (last_error_ != status.error().message) {
    last_error_ = status.error().message;
    LogInfo("{}: election failed: {}", context_.GetName(), last_error_);
  }
  // A candidate that failed after reserving lets the other voters try first.
  const bool is_early =
      suspicion_time_ && context_.runtime.Now() - *suspicion_time_ < kHeartbeatInterval;
  const Duration retry_delay = is_early ? kEarlyRetryDelay : kHeartbeatInterval;
  const Duration delay = epoch() == previous_promise ? retry_delay : 2 * kSuspicionTimeout;
  next_election_time_ = context_.runtime.Now() + AddJitter(context_.runtime, delay);
}

Task<> Replicator::AcceptLogStream(std::unique_ptr<PeerConnection> connection) {
  auto open =
      co_await WithTimeout(context_.runtime, kPeerTimeout, connection->Receive<StreamOpen>());
  if (!open) co_return;
  IncarnationTable& table = role_manager_->metadata().incarnations();
  if (!table.AcceptMessage(open->primary.copy, open->incarnations) && table.CheckNotReplaced()) {
    co_await connection->Reply<StreamAccept>(StreamAccept{.incarnations = table.Describe()});
    co_return;
  }
  // An epoch from before the upgrade has no election id, but unreserved candidates oppose it too.
  if ((open->election_id || HasLoggedMembership(role_manager_->metadata().record())) &&
      open->epoch < epoch()) {
    co_await connection->Reply<StreamAccept>(
        StreamAccept{.later_promise = epoch(), .incarnations = table.Describe()});
  } else if (const Status status = role_manager_->Follow(std::move(*open), connection); !status) {
    co_await connection->Reply<StreamAccept>(std::unexpected(status.error()));
  }
}

Task<> Replicator::AnswerMembershipRequest(std::unique_ptr<PeerConnection> connection) {
  const auto request = co_await WithTimeout(context_.runtime, kPeerTimeout,
                                            connection->Receive<MembershipRequest>());
  if (!request) co_return;
  if (const auto* survey = std::get_if<PromiseRequest>(&*request)) {
    co_await connection->Reply(co_await role_manager_->AnswerPromiseRequest(*survey));
    co_return;
  }
  // After a common restart, the members restore their promises at almost the same time.
  const MonotonicTime deadline = context_.runtime.Now() + kVetoTimeout;
  while (!has_restored_promise() && co_await role_changed().Wait(deadline)) {
  }
  Status status;
  if (!has_restored_promise()) {
    status = MakeError(ErrorCode::kUnavailable, "it has not restored its promise yet");
  } else if (const auto* seal = std::get_if<SealRequest>(&*request)) {
    co_await connection->Reply(co_await role_manager_->Seal(*seal));
  } else if (const auto* fetch = std::get_if<FetchLogRequest>(&*request)) {
    status =
        co_await SendLogRange(context_.store, role_manager_->promised_epoch(), *connection, *fetch);
  } else if (const auto* relay = std::get_if<RelayLogRequest>(&*request)) {
    status =
        co_await RelayLog(context_.store, role_manager_->promised_epoch(), *connection, *relay);
  } else if (std::holds_alternative<SlotSizeRequest>(*request)) {
    co_await connection->Reply(co_await AnswerSlotSizeRequest(context_.store));
  } else if (const auto* takeover = std::get_if<TakeOverRequest>(&*request)) {
    status = co_await AcceptTakeover(takeover->epoch);
    if (status) co_await connection->Reply<TakeOverReply>({});
  } else {
    co_await connection->Reply(role_manager_->AnswerPoll(std::get<PollRequest>(*request)));
  }
  if (!status) co_await connection->Reply<LogChunk>(std::unexpected(status.error()));
}

Task<Result<bool>> Replicator::RefreshForTakeover() {
  ShardMetadata& metadata = role_manager_->metadata();
  if (!AllowsUnreservedElections(metadata.record()) || !IsEligible() ||
      DoesEtcdFailLocally(context_)) {
    CO_RETURN_IF_ERROR(co_await metadata.Refresh());
    co_return true;
  }
  co_return (co_await WithTimeout(context_.runtime, kTakeoverEtcdTimeout, metadata.Refresh()))
      .has_value();
}

// Until the election starts, a refusal costs clients nothing.
Task<Status> Replicator::AcceptTakeover(Epoch epoch) {
  context_.store.context().scheduler.PauseTransfers(context_.runtime, kHandoverTransferPause);
  CO_ASSIGN_OR_RETURN(const bool has_etcd, co_await RefreshForTakeover());
  CO_RETURN_IF_ERROR(CheckTakeover(epoch));
  const Status prepared = co_await WithTimeout(context_.runtime, kTakeoverPreparationTimeout,
                                               PrepareTakeover(*role_manager_, scope_));
  if (!prepared && ++refused_takeover_count_ <= kMaxTakeoverRefusals) {
    context_.runtime.ReachProbe("handover.refused");
    co_return MakeError(ErrorCode::kLimitExceeded, "{} did not reach the primary within {} ms",
                        context_.self.node, kTakeoverPreparationTimeout / 1ms);
  }
  CO_ASSIGN_OR_RETURN(const ElectionKind kind,
                      co_await SelectTakeoverKind(*role_manager_, kReservationTimeout));
  CO_RETURN_IF_ERROR(CheckTakeover(epoch));
  refused_takeover_count_ = 0;
  const bool avoids_etcd = !has_etcd && kind == ElectionKind::kTakeover;
  role_manager_->StartElection(Elect(avoids_etcd ? ElectionKind::kTakeoverWithoutEtcd : kind));
  co_return {};
}

Status Replicator::CheckTakeover(Epoch epoch) const {
  if (epoch == role_manager_->promised_epoch() &&
      epoch >= role_manager_->metadata().record().reserved_epoch && !role_manager_->is_electing() &&
      (IsEligible() || (CanBecomePrimary() && IsReplacingPrimary()))) {
    return {};
  }
  return MakeError(ErrorCode::kConflict, "{} cannot succeed the primary of epoch {}",
                   context_.self.node, epoch);
}

}  // namespace pinkv
