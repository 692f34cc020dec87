#include "cluster/migration/tail_receiver.h"

namespace pinkv {

// A smaller message is quick to append, and may be one for which a handoff waits.
constexpr size_t kMinYieldedBytes = 32 * kKiB;
// The receive window for a backlog exceeds the credit by this much.
constexpr size_t kWindowMarginBytes = 128 * kKiB;
// Bounds how long a target without etcd goes on with a migration that may have been cancelled.
constexpr Duration kMaxConfirmationAge = 1s;
// Then the run ends, so that `status` shows the cause and the source's lease is released.
constexpr Duration kTimeCheckTimeout = 15s;

TailReceiver::TailReceiver(OwnershipLog& log, OperationId operation, LogAddress cut,
                           Epoch recovery_epoch)
    : log_(log),
      context_(log.context()),
      operation_(operation),
      incoming_(log.pending().state.incoming.value()),
      source_(context_, incoming_.source),
      recovery_epoch_(recovery_epoch),
      address_(cut),
      committed_address_(cut),
      credit_(cut) {}

Task<Status> TailReceiver::CatchUp(PeerAddress exporter) {
  if (uncommitted_epoch_) {
    co_return MakeError(ErrorCode::kNotFound, "address {} is not known to be committed", address_);
  }
  CO_ASSIGN_OR_RETURN(
      const auto connection,
      co_await OpenStream(std::move(exporter), CatchUpRequest{incoming_.slots, address_}));
  CO_RETURN_IF_ERROR(co_await Race(context_.runtime,
                                   ReceiveRecords(*connection, /*limits_window=*/true),
                                   WatchStream(*connection, [] { return false; })));
  co_return {};
}

Task<Result<HandoffOutcome>> TailReceiver::FollowPrimary() {
  CO_ASSIGN_OR_RETURN(const PeerAddress primary, source_.FindPrimary());
  const TailRequest tail{incoming_.id, context_.shard, incoming_.slots, address_};
  CO_ASSIGN_OR_RETURN(
      const auto connection,
      co_await OpenStream(primary, OverlappedTailRequest{tail, uncommitted_epoch_}));
  const Result<TailMessage> last =
      co_await Race(context_.runtime, AnswerRounds(*connection),
                    WatchStream(*connection, [&] { return source_.FindPrimary() != primary; }));
  CO_RETURN_IF_ERROR(last);
  const auto& decision = std::get<HandoffOutcome>(*last);
  if (decision.generation && log_.pending().state.incoming->is_prepared) co_return decision;
  co_return MakeError(ErrorCode::kInvalidArgument, "unexpected decision in the tail stream");
}

Status TailReceiver::CheckSourceHistory(const ShardRecord& source) const {
  if (source.recovery_epoch == recovery_epoch_) return {};
  return MakeError(ErrorCode::kConflict,
                   "shard {} was recovered in epoch {}, after the cut was taken", incoming_.source,
                   source.recovery_epoch);
}

Task<Status> TailReceiver::CheckTimes() {
  CO_RETURN_IF_ERROR(co_await source_.CheckTime());
  // CheckTime compares the last confirmed time, but this shard may be about to follow a step.
  if (context_.store.clock().ReadAgreedTime()) co_return {};
  co_return MakeError(ErrorCode::kUnavailable,
                      "the target shard has no confirmed time; correct the clocks");
}

Task<Status> TailReceiver::ConfirmMigration() {
  CO_ASSIGN_OR_RETURN(const auto source,
                      co_await FetchRecord<ShardRecord>(context_.metadata, incoming_.source));
  CO_RETURN_IF_ERROR(CheckSourceHistory(source.record));
  if (Status status = co_await CheckTimes(); !status) {
    const MonotonicTime now = context_.runtime.Now();
    time_check_deadline_ = std::min(time_check_deadline_, now + kTimeCheckTimeout);
    if (now >= time_check_deadline_) status.error().code = ErrorCode::kConflict;
    co_return status;
  }
  time_check_deadline_ = kNoDeadline;
  // Without a modification, this only reads the record and fails if it is finished.
  co_return co_await UpdateOperation(context_.metadata, operation_, [](OperationRecord&) {});
}

Task<Result<std::unique_ptr<PeerConnection>>> TailReceiver::OpenStream(PeerAddress copy,
                                                                       MigrationRequest request) {
  CO_RETURN_IF_ERROR(CheckSourceHistory(source_.GetRecord()));
  CO_ASSIGN_OR_RETURN(
      auto connection,
      source_.NameNodes(
          copy.copy, co_await WithTimeout(context_.runtime, kPeerTimeout,
                                          context_.peers.Connect(copy, PeerService::kMigration))));
  connection->Send(request);
  co_return connection;
}

Task<Result<TailMessage>> TailReceiver::ReceiveRecords(PeerConnection& connection,
                                                       bool limits_window) {
  Store& store = context_.store;
  while (true) {
    if (limits_window) connection.LimitReceiveWindow(credit_.GetRoundBytes() + kWindowMarginBytes);
    is_receiving_ = true;
    CO_ASSIGN_OR_RETURN(const TailMessage message, co_await connection.Receive<TailMessage>());
    is_receiving_ = false;
    const auto* uncommitted = std::get_if<UncommittedRecords>(&message);
    const TailRecords* records =
        uncommitted != nullptr ? &uncommitted->records : std::get_if<TailRecords>(&message);
    if (records == nullptr) co_return message;

    if (connection.payload().size() >= kMinYieldedBytes && context_.runtime.IsTimeSliceOver()) {
      co_await context_.runtime.Yield();
    }
    // The source holds its slots while it sends uncommitted records.
    if (uncommitted == nullptr) CO_RETURN_IF_ERROR(co_await WaitForCredit());
    co_await store.throttle().Admit();
    CO_RETURN_IF_ERROR(log_.CheckPrimary());
    // Only ResolvePendingImport ends the import, because the source may have handed off.
    if (!connection.payload().empty()) {
      if (const Status status = store.CheckGrowth(connection.payload().size()); !status) {
        co_return MakeError(status.error().code, "{} cannot store the slots' recent writes: {}",
                            context_.self.node, status.error().message);
      }
    }
    CO_ASSIGN_OR_RETURN(appended_end_,
                        store.AppendImportedRecords(connection.payload(), records->logged_time));
    credit_.RecordAppend(connection.payload().size(), records->end);
    address_ = records->end;
    if (uncommitted != nullptr) {
      uncommitted_epoch_ = uncommitted->epoch;
    } else {
      uncommitted_epoch_.reset();
      committed_address_ = address_;
    }
  }
}

Task<Status> TailReceiver::WaitForCredit() {
  if (context_.store.applied().address >= appended_end_) credit_.RecordCommit(std::nullopt);
  if (!credit_.IsExhausted()) co_return {};
  context_.runtime.ReachProbe("migration.tail_awaits_credit");
  const MonotonicTime start_time = context_.runtime.Now();
  CO_RETURN_IF_ERROR(co_await log_.WaitForLastAppend());
  credit_.RecordCommit(context_.runtime.Now() - start_time);
  co_return {};
}

Task<Result<TailMessage>> TailReceiver::AnswerRounds(PeerConnection& connection) {
  std::optional<MonotonicTime> confirmation_time;
  while (true) {
    CO_ASSIGN_OR_RETURN(const TailMessage message,
                        co_await ReceiveRecords(connection, /*limits_window=*/false));
    const auto* commit = std::get_if<CommitTail>(&message);
    if (commit == nullptr) co_return message;
    // The view may lag. A stream belongs to one epoch, which began before this read. The round that
    // prepares directly follows another one, and the source holds its slots meanwhile.
    if (!confirmation_time ||
        (!commit->prepares && context_.runtime.Now() - *confirmation_time >= kMaxConfirmationAge)) {
      const Status confirmed = co_await ConfirmMigration();
      is_unconfirmed_ = !confirmed;
      CO_RETURN_IF_ERROR(confirmed);
      confirmation_time = context_.runtime.Now();
    }
    if (commit->prepares) {
      CO_RETURN_IF_ERROR(log_.Append(std::mem_fn(&Ownership::PrepareImport)));
      context_.runtime.ReachProbe("migration.preparing");
      CO_RETURN_IF_ERROR(co_await log_.WaitForLastAppend());
    } else {
      CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
    }
    connection.Send(TailCommitted{commit->sequence});
    if (commit->prepares) context_.runtime.ReachProbe("migration.prepared");
  }
}

Task<Result<TailMessage>> TailReceiver::WatchStream(const PeerConnection& connection,
                                                    std::function<bool()> is_replaced) {
  uint64_t received_bytes = 0;
  Duration silence{};
  while (silence < kPeerTimeout && !is_replaced()) {
    co_await context_.runtime.Sleep(kHeartbeatInterval);
    const bool is_silent =
        std::exchange(received_bytes, connection.received_bytes()) == connection.received_bytes();
    silence = is_silent && is_receiving_ ? silence + kHeartbeatInterval : Duration{};
  }
  co_return MakeError(ErrorCode::kUnavailable, "the source's copy is silent or was replaced");
}

}  // namespace pinkv
