#include "cluster/election/role_manager.h"

#include "base/check.h"
#include "base/logging.h"
#include "cluster/election/serving_lease.h"
#include "cluster/membership/recovery_fence.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {

RoleManager::RoleManager(CopyContext& context)
    : context_(context),
      metadata_(context),
      barriers_(context.runtime, context.store),
      stored_vote_(context),
      stored_incarnations_(context, metadata_.incarnations()),
      role_changed_(context.runtime),
      primary_scope_(context.runtime),
      election_scope_(context.runtime) {}

void RoleManager::RaisePromise(Epoch epoch) {
  if (epoch <= promised_epoch_) return;
  promised_epoch_ = epoch;
  promised_election_id_.reset();
  // The candidate that was refused has lost its seal, and the next seal may need this copy.
  standing_.refusal_time.reset();
  standing_.is_outdated = false;
  if (candidacy_.epoch < epoch) election_scope_.CancelAll();
  StepDown();
  ReplaceReplica(nullptr);
}

void RoleManager::SampleLogProgress() {
  const Store& store = context_.store;
  const MonotonicTime now = context_.runtime.Now();
  // A longer interval means that the process did not run.
  const Duration step =
      std::min(now - std::exchange(log_sample_time_, now), 2 * kHeartbeatInterval);
  const LogAddress durable = store.log().durable_address();
  const bool is_waiting = std::exchange(sampled_durable_address_, durable) == durable &&
                          (durable < store.log().end().address || store.has_log_mutations());
  log_stall_duration_ = is_waiting ? log_stall_duration_ + step : Duration{};
  const bool is_stalled = log_stall_duration_ >= kLogStallTimeout;
  if (std::exchange(standing_.is_stalled, is_stalled) != is_stalled) role_changed_.NotifyAll();
}

Status RoleManager::CheckEpoch(Epoch epoch) const {
  if (const auto& failure = context_.store.failure()) return std::unexpected(*failure);
  RETURN_IF_ERROR(metadata_.incarnations().CheckNotReplaced());
  if (epoch >= promised_epoch_) return {};
  return MakeError(ErrorCode::kConflict, "epoch {} is below the promised epoch {} of {}", epoch,
                   promised_epoch_, context_.self.node);
}

Task<> RoleManager::DrainPrimary(Epoch next_epoch) {
  const MonotonicTime deadline = context_.runtime.Now() + kDrainTimeout;
  // A transaction that was waiting for the disk may add a barrier after serving has stopped.
  while (primary_ && primary_->epoch() < next_epoch && context_.store.is_writing()) {
    primary_->StopServing();
    const ReplyBarrier last = primary_->GetLastBarrier();
    const Duration remaining = deadline - context_.runtime.Now();
    if (barriers_.GetState(last) != BarrierState::kPending || remaining <= Duration{} ||
        !primary_->HasRecentAck(/*from_counted_voter=*/true)) {
      break;
    }
    co_await barriers_.Wait(last, remaining);
  }
}

// A candidate takes back its own vote for a rival with a higher id, so that one of two wins.
Status RoleManager::CheckVote(const SealRequest& request) const {
  RETURN_IF_ERROR(CheckEpoch(request.epoch));
  const Epoch fence_epoch = GetFenceEpoch(metadata_.record());
  if (fence_epoch > request.unreserved_base_epoch.value_or(fence_epoch)) {
    return MakeError(ErrorCode::kConflict, "{} knows of the recovery of epoch {}",
                     context_.self.node, fence_epoch);
  }
  if (request.epoch > promised_epoch_ || !request.election_id ||
      request.election_id == promised_election_id_) {
    return {};
  }
  const bool has_own_vote = promised_election_id_ &&
                            promised_election_id_ == candidacy_.election_id &&
                            context_.store.log().end().epoch < request.epoch;
  if (has_own_vote && request.election_id > promised_election_id_) return {};
  return MakeError(ErrorCode::kConflict, "{} may have promised epoch {} to another candidate",
                   context_.self.node, request.epoch);
}

void RoleManager::RecordVote(Epoch epoch, std::optional<uint64_t> election_id) {
  if (epoch == candidacy_.epoch && candidacy_.election_id && election_id &&
      election_id != candidacy_.election_id) {
    context_.runtime.ReachProbe("failover.yielded");
    election_scope_.CancelAll();
    candidacy_ = {};
  }
  RaisePromise(epoch);
  promised_election_id_ = election_id;
}

Task<Result<SealReply>> RoleManager::Seal(SealRequest request) {
  const Epoch epoch = request.epoch;
  CO_RETURN_IF_ERROR(CheckVote(request));
  co_await DrainPrimary(epoch);
  CO_RETURN_IF_ERROR(CheckVote(request));
  if (primary_) successor_deadline_ = context_.runtime.Now() + kPeerTimeout;
  RecordVote(epoch, request.election_id);
  if (epoch != candidacy_.epoch) candidate_deadline_ = context_.runtime.Now() + kSuspicionTimeout;
  context_.runtime.ReachProbe("failover.promised");
  if (request.stores_vote) CO_RETURN_IF_ERROR(co_await stored_vote_.Store(epoch));
  co_await context_.store.WaitForLogMutations();
  CO_RETURN_IF_ERROR(CheckEpoch(epoch));
  CO_ASSIGN_OR_RETURN(auto membership, FindLoggedMembership(context_.store));
  co_return SealReply{is_trusted(), context_.store.log().end(), context_.store.log().history(),
                      std::move(membership), metadata_.incarnations().Describe()};
}

// A candidate for a handover seals itself only after the primary.
Result<PromiseReply> RoleManager::DescribePromise() const {
  ASSIGN_OR_RETURN(auto membership, FindLoggedMembership(context_.store));
  PromiseReply reply{
      std::max({promised_epoch_, candidacy_.epoch, stored_vote_.epoch(),
                context_.store.log().end().epoch, GetFenceEpoch(metadata_.record())}),
      std::move(membership), metadata_.incarnations().Describe()};
  if (stored_incarnations_.MayHaveUnregistered()) reply.has_unregistered_members = true;
  return reply;
}

Task<Result<PromiseReply>> RoleManager::AnswerPromiseRequest(PromiseRequest request) {
  if (!request.announcement) co_return DescribePromise();
  const auto& [copy, kind, incarnations] = *request.announcement;
  metadata_.incarnations().Merge(incarnations);
  const Incarnation incarnation = FindIncarnation(incarnations, copy);
  // The reply makes an outdated caller choose a later incarnation, or exit.
  if (kind == AnnouncementKind::kRegistered ||
      metadata_.incarnations().IsOutdated(copy, incarnation)) {
    co_return DescribePromise();
  }
  if (kind == AnnouncementKind::kUnregistered) {
    stored_incarnations_.AddUnregistered(copy, incarnation);
  }
  CO_RETURN_IF_ERROR(co_await stored_incarnations_.StoreTable());
  CO_ASSIGN_OR_RETURN(PromiseReply reply, DescribePromise());
  if (kind == AnnouncementKind::kAfterOrderlyStop) {
    CO_ASSIGN_OR_RETURN(reply.unregistered_incarnations,
                        stored_incarnations_.ListUnregistered(copy));
  }
  co_return reply;
}

Status RoleManager::Follow(StreamOpen open, std::unique_ptr<PeerConnection>& connection) {
  RETURN_IF_ERROR(CheckEpoch(open.epoch));
  if (open.epoch == candidacy_.epoch && !(candidacy_.election_id && open.election_id)) {
    return MakeError(ErrorCode::kConflict, "epoch {} is reserved by {}", open.epoch,
                     context_.self.node);
  }
  ASSIGN_OR_RETURN(const auto membership, FindLoggedMembership(context_.store));
  if (membership && membership->epoch == open.epoch &&
      membership->election_id != open.election_id.value_or(0)) {
    return MakeError(ErrorCode::kConflict, "the log on {} has epoch {} from another election",
                     context_.self.node, open.epoch);
  }
  RecordVote(open.epoch, open.election_id);
  candidate_deadline_ = {};
  is_primary_failure_confirmed_ = false;
  ReplaceReplica(std::make_unique<Replica>(context_, metadata_, standing_, role_changed_,
                                           std::move(open), std::move(connection)));
  return {};
}

void RoleManager::ReplaceReplica(std::unique_ptr<Replica> replica) {
  replica_ = std::move(replica);
  ++replica_generation_;
  role_changed_.NotifyAll();
  context_.store.progress().NotifyAll();
}

Task<Status> RoleManager::WaitForReadIndex() {
  Store& store = context_.store;
  store.RequestApply();
  // The primary answers sooner than a replaced copy applies the log that it has deferred.
  if (store.commit_address() - store.applied().address > kMaxUnappliedBytes &&
      !IsPlaced(metadata_.placement(), context_.self.node)) {
    co_return MakeError(ErrorCode::kUnavailable, "the replica is applying its deferred log");
  }
  const MonotonicTime deadline = context_.runtime.Now() + kReadIndexTimeout;
  const uint64_t generation = replica_generation_;
  const uint64_t request = replica_ ? replica_->RequestReadIndex() : 0;
  std::optional<LogAddress> read_index;
  while (generation == replica_generation_ && replica_ && replica_->is_connected()) {
    if (!read_index && replica_->answered_read_request() >= request) {
      read_index = replica_->read_index();
    }
    if (read_index && store.state() == StoreState::kComplete &&
        store.applied().address >= *read_index) {
      co_return {};
    }
    if (!co_await store.progress().Wait(deadline)) {
      co_return MakeError(ErrorCode::kTimeout, "the read index was not applied within {} ms",
                          kReadIndexTimeout / 1ms);
    }
  }
  co_return MakeError(ErrorCode::kUnavailable, "the replica lost its primary");
}

bool RoleManager::IsAwaitingLogStream() const {
  return context_.runtime.Now() < successor_deadline_ &&
         (!replica_ || (replica_->is_connected() && !replica_->is_primary_activated()));
}

bool RoleManager::SuspectsPrimary() {
  if (primary_ || context_.runtime.Now() < candidate_deadline_) return false;
  return !replica_ || !replica_->is_connected() || replica_->MeasureSilence() >= kSuspicionTimeout;
}

Result<PollReply> RoleManager::AnswerPoll(PollRequest request) {
  PollReply reply = CastPreVote();
  if (request.needs_promise) {
    ASSIGN_OR_RETURN(reply.promise, DescribePromise());
  }
  return reply;
}

PollReply RoleManager::CastPreVote() {
  if (context_.store.failure()) return {Vote::kDeny, false};
  if (primary_) {
    const bool is_healthy = primary_->HasRecentAck(primary_->is_activated());
    return {is_healthy ? Vote::kVeto : Vote::kGrant, is_trusted()};
  }
  if (is_electing() && candidacy_.epoch == promised_epoch_ &&
      candidacy_.epoch > metadata_.record().epoch) {
    return {Vote::kVeto, is_trusted()};
  }
  // The threshold is lower than the poller's, because the last heartbeats arrived at other times.
  const bool has_recent_heartbeat =
      replica_ && replica_->is_connected() &&
      replica_->MeasureSilence() < kSuspicionTimeout - 2 * kHeartbeatInterval;
  // Sealing a primary closes its log streams, which must not start a rival election.
  const bool awaits_candidate = context_.runtime.Now() < candidate_deadline_;
  if (!has_recent_heartbeat && !awaits_candidate) return {Vote::kGrant, is_trusted()};
  // ShouldPauseCatchUp and a handover without etcd read the flag of a denial.
  return {Vote::kDeny, standing_.has_caught_up_since_restart && !standing_.is_stalled};
}

void RoleManager::StartElection(Task<> election) {
  PINKV_CHECK(!is_electing());
  election_scope_.Spawn(std::move(election));
}

void RoleManager::BeginCandidacy(const SealRequest& request, MonotonicTime lease_start_time) {
  candidacy_ = request;
  lease_start_time_ = lease_start_time;
}

// The candidate holds the highest log of a complete seal, and with it every committed record.
Primary& RoleManager::BecomePrimary(const std::optional<LoggedMembership>& membership) {
  PINKV_CHECK(candidacy_.epoch == promised_epoch_ && !primary_ && !replica_);
  standing_.has_caught_up_since_restart = true;
  primary_ = std::make_unique<Primary>(context_, metadata_, barriers_, role_changed_,
                                       promised_epoch_, membership);
  primary_->ExtendLease(lease_start_time_ + kServingLeaseDuration);
  primary_scope_.Spawn(
      RenewServingLease(context_, metadata_, *primary_, candidacy_.unreserved_base_epoch));
  return *primary_;
}

void RoleManager::ActivatePrimary(std::set<CopyId> voters, SealedMembers sealed) {
  primary_->Activate(std::move(voters));
  membership_ = std::make_unique<MembershipManager>(context_, metadata_, *primary_, handover_,
                                                    std::move(sealed));
}

void RoleManager::StepDown() {
  if (membership_)
    LogInfo("{}: no longer primary of epoch {}", context_.GetName(), primary_->epoch());
  membership_.reset();
  primary_scope_.CancelAll();
  primary_.reset();
}

}  // namespace pinkv
