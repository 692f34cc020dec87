#include "cluster/replication/replica.h"

#include "base/logging.h"
#include "cluster/membership/log_copy.h"
#include "cluster/membership/timeouts.h"
#include "cluster/replication/speculative_log.h"
#include "cluster/sync/log_relay.h"

namespace pinkv {

// How long a round that came with batches waits to share their acknowledgement. One that came alone
// may hold the primary's next batch.
constexpr Duration kMaxConfirmationDelay = 1ms;
// A heartbeat is answered at once, which saves a wakeup. The timer covers a stream that is blocked.
constexpr Duration kMaxAckInterval = kHeartbeatInterval * 3 / 2;
// The log is applied when this much of it has committed, or after this interval.
constexpr uint64_t kApplyBatchBytes = 64 * kKiB;
constexpr Duration kApplyInterval = 10ms;
constexpr Duration kRelayRetryDelay = 10s;

Replica::Replica(CopyContext& context, const ShardMetadata& metadata, ReplicaLogState& standing,
                 Notifier& role_changed, StreamOpen open,
                 std::unique_ptr<PeerConnection> connection)
    : context_(context),
      store_(context.store),
      metadata_(metadata),
      standing_(standing),
      role_changed_(role_changed),
      open_(std::move(open)),
      connection_(std::move(connection)),
      admission_(context, metadata, standing.paused_logs),
      round_trips_(context.runtime, store_.context().scheduler),
      last_receive_time_(context.runtime.Now()),
      has_output_(context.runtime),
      scope_(context.runtime) {
  scope_.Spawn(Run());
  scope_.Spawn(WatchStore());
  scope_.Spawn(CommitDurableLog());
}

Duration Replica::MeasureSilence() {
  const MonotonicTime now = context_.runtime.Now();
  if (connection_ && connection_->received_bytes() != observed_bytes_) {
    observed_bytes_ = connection_->received_bytes();
    last_receive_time_ = now;
  }
  return now - last_receive_time_;
}

uint64_t Replica::RequestReadIndex() {
  has_output_.NotifyAll();
  next_read_request_ = sent_read_request_ + 1;
  return next_read_request_;
}

Task<> Replica::Run() {
  co_await store_.WaitForLogMutations();
  StreamAccept accept{.incarnations = metadata_.incarnations().Describe()};
  has_withheld_history_ = admission_.ShouldRestartLog();
  if (store_.state() != StoreState::kEmpty && !has_withheld_history_) {
    accept.history = store_.log().history();
  }
  if (store_.state() != StoreState::kComplete && context_.cluster.view()->IsFormatLevel5Enabled() &&
      context_.runtime.Now() >= standing_.next_relay_time) {
    accept.accepts_relay = true;
  }
  connection_->Send(accept);

  const Status status = co_await Race(context_.runtime, ReceiveLog(), SendAcks());
  LogInfo("{}: log stream of epoch {} from {} ended: {}", context_.GetName(), open_.epoch,
          open_.primary.node, status.error());
  connection_.reset();
  role_changed_.NotifyAll();
}

Task<Status> Replica::ReceiveLog() {
  CO_ASSIGN_OR_RETURN(StreamStart start, co_await connection_->Receive<StreamStart>());
  const std::optional<Member> relay = start.relay;
  CO_RETURN_IF_ERROR(co_await MatchLog(std::move(start)));
  if (!relay) co_return co_await ReceiveAppends();
  is_relayed_ = true;
  co_return co_await Race(context_.runtime, ReceiveAppends(), FollowRelay(relay->GetPeerAddress()));
}

Task<Status> Replica::ReceiveAppends() {
  const PeerAddress source = open_.primary.GetPeerAddress();
  const Incarnation incarnation = FindIncarnation(open_.incarnations, source.copy);
  while (true) {
    receive_start_time_ = context_.runtime.Now();
    CO_ASSIGN_OR_RETURN(StreamAppend message, co_await connection_->Receive<StreamAppend>());
    receive_start_time_ = kNoDeadline;
    CO_RETURN_IF_ERROR(metadata_.incarnations().CheckSender(source.copy, incarnation));
    MeasureSilence();
    UpdatePrimarySilence();
    if (is_relayed_ && !connection_->payload().empty()) {
      co_return MakeError(ErrorCode::kInvalidArgument, "a relayed stream carried batches");
    }
    if (!is_relayed_ && admission_.BeginMessage()) {
      CO_RETURN_IF_ERROR(co_await admission_.WaitForSpace(connection_->payload().size()));
    }
    round_trips_.RecordTimestamps(message.timestamps,
                                  !connection_->payload().empty() || message.round > round_);
    if (!connection_->payload().empty() && !is_discarding_batches_ &&
        AdmitPayload(message, connection_->payload())) {
      CO_RETURN_IF_ERROR(co_await AppendPayload(source, connection_->payload()));
    }
    HandleAppend(message);
    if (is_discarding_batches_ && !standing_.is_stalled) {
      co_return MakeError(ErrorCode::kAborted, "batches were discarded while the log was stalled");
    }
  }
}

Task<Status> Replica::FollowRelay(PeerAddress relay) {
  bool is_local_error = false;
  const auto append = [&](std::string_view batches) -> Task<Status> {
    if (admission_.BeginMessage()) {
      const Status admitted = co_await admission_.WaitForSpace(batches.size());
      is_local_error = !admitted;
      CO_RETURN_IF_ERROR(admitted);
    }
    if (batches.empty() || is_discarding_batches_) co_return {};
    co_return co_await AppendPayload(relay, batches);
  };
  const Status status = co_await ReceiveRelayedLog(context_, open_.epoch, relay, append);
  // A relay that has promised a later epoch has not failed.
  if (!is_local_error && status.error().code != ErrorCode::kConflict) {
    standing_.next_relay_time = context_.runtime.Now() + kRelayRetryDelay;
  }
  co_return status;
}

Task<Status> Replica::AppendPayload(const PeerAddress& source, std::string_view batches) {
  Task<Status> append = AppendReceivedBatches(context_, source, batches);
  if (!store_.throttle().IsOverloaded()) return append;
  return Race(context_.runtime, std::move(append), DiscardBatchesOnceStalled());
}

bool Replica::AdmitPayload(const StreamAppend& message, std::string_view batches) {
  const LogAddress log_end = store_.log().end().address;
  if (is_awaiting_rewind_ && batches.size() >= kBatchHeaderBytes &&
      PeekBatchAddress(batches) != log_end) {
    return false;
  }
  is_awaiting_rewind_ = message.clock_round &&
                        !(message.time && AgreesWithPrimaryTime(store_.clock(), *message.time));
  if (!is_awaiting_rewind_) return true;
  context_.runtime.ReachProbe("replication.speculative_batch_refused");
  unreported_refusal_address_ = log_end;
  return false;
}

// The messages still tell a former primary the outcome of its last writes, and who succeeds it.
Task<Status> Replica::DiscardBatchesOnceStalled() {
  while (!standing_.is_stalled) {
    CO_RETURN_IF_ERROR(admission_.CheckLogRestart());
    // Nothing notifies this task of a full sync's request to restart the log.
    const bool is_seeding = store_.state() == StoreState::kSeeding;
    co_await role_changed_.Wait(is_seeding ? context_.runtime.Now() + kPeerTimeout : kNoDeadline);
  }
  is_discarding_batches_ = true;
  context_.runtime.ReachProbe("replication.batches_discarded");
  co_return {};
}

// The stream stays open, because its primary may only be waiting for a slow read.
void Replica::UpdatePrimarySilence() {
  const bool is_silent = receive_start_time_ <= context_.runtime.Now() - kPeerTimeout &&
                         MeasureSilence() >= kPeerTimeout;
  if (std::exchange(is_primary_silent_, is_silent) != is_silent) role_changed_.NotifyAll();
}

bool Replica::WouldDiscardData(const StreamStart& start) const {
  const LogPosition& end = store_.log().end();
  if (end.address == LogAddress{}) return false;
  const auto* common = std::get_if<LogAddress>(&start.from);
  if (common == nullptr) return store_.state() == StoreState::kComplete;
  // The log of an unfinished sync may hold abandoned writes too, which it cannot truncate.
  return *common < end.address && end.epoch < metadata_.record().recovery_epoch;
}

// A voter that is replaced counts as a lost disk, so the shard could not seal without its primary.
// It therefore waits to be demoted, unless the primary has no other voter to do that with.
void Replica::RecordRefusal() {
  const MonotonicTime now = context_.runtime.Now();
  if (!standing_.refusal_time) standing_.refusal_time = now;
  const Member* self = metadata_.record().FindMember(context_.self.copy);
  standing_.is_outdated |=
      self == nullptr || !self->is_voter || now - *standing_.refusal_time >= 2 * kDemotionLag;
}

Task<Status> Replica::MatchLog(StreamStart start) {
  if (WouldDiscardData(start)) {
    // Otherwise it has installed a checkpoint meanwhile, and the next stream continues its log.
    if (!has_withheld_history_) RecordRefusal();
    co_return MakeError(ErrorCode::kAborted, "it does not continue the local log at address {}",
                        store_.log().end().address);
  }
  if (auto* origin = std::get_if<LogOrigin>(&start.from)) {
    LogInfo("{}: needs a full sync; its log starts at address {}", context_.GetName(),
            origin->position.address);
    context_.runtime.ReachProbe("sync.begin_seeding");
    admission_.RecordNewLog(/*is_requested=*/has_withheld_history_);
    CO_RETURN_IF_ERROR(co_await store_.BeginFullSync(std::move(*origin)));
  } else if (const auto common = std::get<LogAddress>(start.from);
             common < store_.log().end().address) {
    context_.runtime.ReachProbe("replication.truncate_tail");
    CO_RETURN_IF_ERROR(co_await store_.TruncateTail(common));
  }
  standing_.refusal_time.reset();
  trust_address_ = start.trust_address;
  has_output_.NotifyAll();
  co_return {};
}

void Replica::HandleAppend(StreamAppend& message) {
  if (message.time) store_.clock().CheckStreamTime(open_.primary.copy, *message.time);
  const bool is_answer = message.answered_read_request > answered_read_request_;
  const bool is_heartbeat = connection_->payload().empty() && message.round == round_ && !is_answer;
  has_unanswered_heartbeat_ |= is_heartbeat;
  primary_commit_address_ = message.commit_address;
  if (is_answer || is_heartbeat || standing_.is_stalled) {
    store_.Commit(std::min(primary_commit_address_, store_.log().end().address));
  }
  has_output_.NotifyAll();
  if (message.log_leases) RetainLogForMembers(context_, std::move(*message.log_leases));
  // The primary's own log write waits for the clock round of a speculative batch.
  if (message.round > round_) {
    has_round_with_batches_ =
        !connection_->payload().empty() && message.clock_round.value_or(0) <= round_;
  }
  round_ = std::max(round_, message.round);
  if (is_answer) {
    answered_read_request_ = message.answered_read_request;
    read_index_ = message.commit_address;
    store_.progress().NotifyAll();
  }
  if (message.is_activated && !is_primary_activated_) {
    is_primary_activated_ = true;
    role_changed_.NotifyAll();
  }
}

StreamAck Replica::PrepareAck() {
  if (!trust_address_ || store_.failure()) return {};
  if (!standing_.has_caught_up_since_restart && store_.log().durable_address() >= *trust_address_) {
    standing_.has_caught_up_since_restart = true;
    role_changed_.NotifyAll();
  }
  // One read request is outstanding at a time, so later ones cannot postpone its answer.
  if (answered_read_request_ == sent_read_request_) sent_read_request_ = next_read_request_;
  return {.durable_address = store_.log().durable_address(),
          .applied_address = store_.applied().address,
          .is_complete = store_.state() == StoreState::kComplete,
          .round = round_,
          .read_request = sent_read_request_};
}

Task<Status> Replica::SendAcks() {
  Runtime& runtime = context_.runtime;
  StreamAck sent;
  MonotonicTime send_deadline = runtime.Now();
  while (true) {
    const StreamAck ack = PrepareAck();
    if (ack.round != sent.round) {
      const bool is_writing_log =
          has_round_with_batches_ && ack.durable_address < store_.log().end().address;
      send_deadline =
          std::min(send_deadline, runtime.Now() + (is_writing_log ? kMaxConfirmationDelay : 0ms));
    }
    if (ack.durable_address == sent.durable_address && ack.read_request == sent.read_request &&
        !has_unanswered_heartbeat_ && !unreported_refusal_address_ &&
        runtime.Now() < send_deadline) {
      co_await has_output_.Wait(send_deadline);
      co_await runtime.WaitForEndOfTurn();
      continue;
    }
    UpdatePrimarySilence();
    sent = ack;
    has_unanswered_heartbeat_ = false;
    send_deadline = runtime.Now() + kMaxAckInterval;
    sent.timestamps = round_trips_.MakeTimestamps();
    sent.time = store_.clock().ReadStreamTime();
    if (std::abs(store_.clock().last_correction_ms().value_or(0)) >
        ShardClock::kMaxAdjustmentMillis) {
      sent.has_wrong_clock = true;
    }
    sent.write_rate_limit = store_.leases().GetWriteRateLimit();
    if (store_.IsIndexMemoryExhausted()) sent.is_memory_full = true;
    if (store_.IsKeyCountBlocked()) sent.has_starved_key_count = true;
    sent.refused_address = std::exchange(unreported_refusal_address_, std::nullopt);
    connection_->Send(sent);
    if (connection_->queued_output_bytes() > kLogChunkBytes) {
      CO_RETURN_IF_ERROR(co_await connection_->WaitForOutput(0));
    }
  }
}

// A commit waits for this copy's log write and acknowledgement, but not for its indexes. So the log
// is applied in the turn after the one that submits those, and in batches, which take less CPU
// time. It needs no timer, because a message arrives with each heartbeat.
Task<> Replica::CommitDurableLog() {
  Runtime& runtime = context_.runtime;
  const auto get_committed = [&] {
    return std::min(primary_commit_address_, store_.log().durable_address());
  };
  for (MonotonicTime due_time;;) {
    co_await has_output_.Wait();
    if (!trust_address_) continue;
    const uint64_t min_bytes = runtime.Now() >= due_time ? 1 : kApplyBatchBytes;
    if (get_committed() < store_.commit_address() + min_bytes) continue;
    co_await runtime.WaitForEndOfTurn();
    co_await runtime.Yield();
    store_.Commit(get_committed());
    due_time = runtime.Now() + kApplyInterval;
  }
}

Task<> Replica::WatchStore() {
  while (is_connected()) {
    co_await store_.progress().Wait();
    has_output_.NotifyAll();
  }
}

}  // namespace pinkv
