#include "server/connection/request_execution.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "server/commands/member_prefetch.h"
#include "server/connection/replica_drain.h"
#include "server/connection/script_commands.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 100us;
constexpr Duration kLongWritePollInterval = 5ms;
constexpr Duration kClockCheckGracePeriod = 500ms;
constexpr size_t kQueuedRequestsPerYield = 128;
constexpr size_t kQueuedRequestsPerClockCheck = 8;
// A larger prediction is reserved only after a refusal. Its permits are few, and the request may
// read the disk for a long time without changing a member.
constexpr uint64_t kMaxEagerStagingBytes = kMiB;

bool MustWaitToWrite(const ClientSession& session) {
  const WriteThrottle& throttle = session.port.FindStore()->throttle();
  return session.is_write_admitted ? throttle.IsOverloaded() : throttle.IsAdmissionDelayed();
}

bool HasReplyOfEarlierEpoch(const ClientSession& session) {
  return session.replies.HasBarrierBefore(session.port.context.copy->replicator.epoch());
}

// The usual result of RequireLocalRoute, without a coroutine.
bool IsReadyAsPrimary(const ClientSession& session, SlotId slot, bool is_write) {
  return session.port.router.FindRoute(slot).kind == Route::kPrimary &&
         !(is_write && MustWaitToWrite(session)) && !HasReplyOfEarlierEpoch(session) &&
         session.replies.FindRefusal(slot, ServingRole::kPrimary) == nullptr;
}

// Every retryable error of a request that has not executed is made here.
std::unexpected<Error> MakeRetryableError(ClientSession& session, std::optional<SlotId> slot,
                                          std::string message, bool starts_draining = false) {
  session.replies.RecordRefusal(slot, message, starts_draining);
  return std::unexpected(Error{ErrorCode::kUnavailable, std::move(message)});
}

Status CheckEarlierRefusals(ClientSession& session, std::optional<SlotId> slot, ServingRole role) {
  const std::string* message = session.replies.FindRefusal(slot, role);
  if (message == nullptr) return {};
  session.port.context.runtime.ReachProbe("client.refusal_repeated");
  // The retry of a replica read goes to the primary, so it need not be told from its pipeline.
  return MakeRetryableError(session, slot, *message,
                            /*starts_draining=*/role == ServingRole::kPrimary);
}

// Whether the session has had a clock check, and so has every request that the primary has admitted
// since. The time is then not earlier than the arrival of a request that precedes the session's.
bool IsClockCheckCurrent(const ClientSession& session) {
  return session.routing.clock_check_version == session.port.context.copy->unchecked_request_count;
}

Result<ReplyCondition> CommitTransaction(ClientSession& session, Transaction& transaction,
                                         SlotId slot, ServingRole routed_role) {
  Replicator& replicator = session.port.context.copy->replicator;
  // A primary that hands over has already chosen the last write that it waits for.
  if (replicator.role() != routed_role) [[unlikely]] {
    return MakeError(ErrorCode::kUnavailable, "the role of the copy changed");
  }
  if (HasReplyOfEarlierEpoch(session) || session.replies.FindRefusal(slot, routed_role) != nullptr)
      [[unlikely]] {
    return MakeError(ErrorCode::kUnavailable, "an earlier read of the pipeline is unconfirmed");
  }
  ASSIGN_OR_RETURN(const TransactionOutcome outcome, transaction.Commit());
  session.routing.deadline = kNoDeadline;
  if (routed_role == ServingRole::kReplica) return ReplyCondition{};
  session.routing.replica_read = ReplicaRead::kBeforeReadIndex;
  if (outcome.has_writes) {
    session.replies.set_last_write_address(outcome.required_address);
    ++session.port.context.copy->slot_write_counts[slot.value];
  }
  // The round of a current check has confirmed both the epoch and the time. A result that is valid
  // only at the transaction's later time needs a round after that.
  const bool is_confirmed = IsClockCheckCurrent(session);
  ReplyBarrier barrier = replicator.CreateBarrier(
      outcome.required_address, outcome.has_writes || (is_confirmed && outcome.valid_until != 0));
  if (!is_confirmed) barrier.time_version = outcome.time_version;
  barrier.valid_until = outcome.valid_until;
  return ReplyCondition{barrier, slot,
                        outcome.has_writes ? ReplyCondition::kWrite : ReplyCondition::kRead};
}

// A failure such as a size limit can result from uncommitted data, so it is held like a read.
ReplyCondition WriteFailure(ClientSession& session, SlotId slot, const Error& error,
                            ReplyWriter& reply) {
  reply.WriteError("ERR " + error.message);
  const ServedCopy& copy = *session.port.context.copy;
  // A full disk reveals no data, and may be what keeps the pending writes from committing.
  if (!copy.store.is_writing() || error.code == ErrorCode::kNoSpace) return {};
  return {copy.replicator.CreateBarrier(copy.store.GetPendingEnd(), /*has_writes=*/false), slot,
          ReplyCondition::kRead};
}

// Starts the routing timeout if necessary. Returns false once it has expired.
bool HasRoutingTime(ClientSession& session) {
  const MonotonicTime now = session.port.context.runtime.Now();
  session.routing.deadline = std::min(session.routing.deadline, now + kRoutingTimeout);
  return now < session.routing.deadline;
}

bool AccessesMember(const Request& request) {
  return request.command != nullptr && request.command->member_access.argument_index != 0;
}

// A request that read the disk under its lock would make all others on its key wait.
Task<Status> PrefetchAndBegin(ClientSession& session, const Request& request,
                              Transaction& transaction) {
  if (AccessesMember(request)) {
    co_await PrefetchMember(*session.port.FindStore(), request.slot, request.keys.front(),
                            request.arguments, request.command->member_access);
  }
  co_return co_await transaction.Begin();
}

bool IsExecOrScript(const Request& request) {
  return request.command == nullptr || request.command->handler == nullptr;
}

// Whether an outdated time could make the write `request` log a wrong result. Any other write at
// worst changes a key that has expired, which equals not executing it.
bool NeedsClockCheck(const Request& request) {
  static constexpr std::string_view kDeadlineCommands[] = {
      "expire", "pexpire", "expireat", "pexpireat", "persist",
      "getex",  "setex",   "psetex",   "msetex",    "restore"};
  if (IsExecOrScript(request)) return true;
  const std::string_view name = request.command->name;
  if (name == "set") return request.arguments.size() > 3;
  if (request.keys.size() > 1) return name != "del" && name != "unlink" && name != "mset";
  return std::ranges::count(kDeadlineCommands, name) > 0;
}

// For a request without NeedsClockCheck. It may have arrived during a pause that a running write's
// check preceded, so it must not overtake that write without a check of its own.
bool TryAdmitWithoutClockCheck(ClientSession& session) {
  if (session.routing.clock_check_version) return true;
  ServedCopy& copy = *session.port.context.copy;
  if (copy.time_dependent_write_count > 0) return false;
  ++copy.unchecked_request_count;
  return true;
}

// A logged write cannot be refused any more, so a round precedes it. The time in the round's
// acknowledgement ends the agreed time if the primary's clocks have stood still.
Task<Status> WaitForClockCheck(ClientSession& session, std::optional<SlotId> slot) {
  Runtime& runtime = session.port.context.runtime;
  Replicator& replicator = session.port.context.copy->replicator;
  const MonotonicTime deadline =
      std::min(session.routing.deadline, runtime.Now() + kRoutingTimeout);
  const ReplyBarrier barrier = replicator.CreateBarrier(LogAddress{}, /*has_writes=*/false);
  const uint64_t version = session.port.context.copy->unchecked_request_count;
  // An earlier request may have used up the shared deadline for another reason.
  const Duration grace_period =
      session.routing.deadline == kNoDeadline ? 0ms : kClockCheckGracePeriod;
  if (co_await replicator.WaitForBarrier(barrier, deadline + grace_period) ==
      BarrierState::kPassed) {
    session.routing.clock_check_version = version;
    co_return {};
  }
  session.routing.deadline = deadline;
  if (!HasRoutingTime(session)) {
    co_return MakeRetryableError(session, slot,
                                 "TRYAGAIN " + MakeUnconfirmedClockError().error().message);
  }
  co_await runtime.Sleep(kRetryDelay);
  co_return {};
}

// The pages of a string that APPEND or SETRANGE has edited are members too.
bool MayWriteMembers(const Request& request) {
  if (IsExecOrScript(request)) return true;
  const std::string_view name = request.command->name;
  return (request.command->categories & (AclCategory::kString | AclCategory::kKeyspace)) == 0 ||
         name == "append" || name == "setrange" || name == "copy" || name == "restore";
}

// If every delayed request polled, thousands would starve the transactions that they wait for.
Task<> WaitWhileDelayed(Runtime& runtime, Semaphore& poller, absl::FunctionRef<bool()> is_delayed) {
  const Semaphore::Permit permit = co_await poller.Acquire();
  while (is_delayed()) {
    runtime.ReachProbe("client.write_delay_polled");
    co_await runtime.Sleep(kLongWritePollInterval);
  }
}

// Awaits `execute(CommandContext&)` in a transaction on the slot and keys of `request`. A
// transaction that a role or ownership change aborts has no effect, so it is routed again.
// If it gets no permit for the members that it stages, it is rolled back, and starts again with a
// permit that also covers `predicted_bytes`.
template <typename Function>
Task<ReplyCondition> RunTransaction(ClientSession& session, const Request& request, bool is_write,
                                    uint64_t predicted_bytes, ReplyWriter& reply,
                                    Function execute) {
  const SlotId slot = request.slot;
  ServedCopy* const written_copy = is_write ? session.port.context.copy : nullptr;
  const bool needs_clock_check = is_write && NeedsClockCheck(request);
  if (written_copy != nullptr) {
    ++written_copy->started_write_count;
    if (needs_clock_check) ++written_copy->time_dependent_write_count;
  }
  const absl::Cleanup count_finished_write = [written_copy, needs_clock_check] {
    if (written_copy == nullptr) return;
    ++written_copy->finished_write_count;
    if (needs_clock_check) --written_copy->time_dependent_write_count;
  };
  std::vector<Key> required_keys;  // Replace those of `request` once an attempt has needed more.
  const auto is_delayed = [&] {
    return written_copy != nullptr && IsExecOrScript(request) && written_copy->store.is_writing() &&
           written_copy->store.AreLongWritesDelayed();
  };
  // One delay is enough for a key count, and a series of counts must not starve the request.
  bool was_delayed = false;
  StagingReservation staging_reservation(session.port.staging_limiter.get());
  uint64_t staging_bytes = predicted_bytes <= kMaxEagerStagingBytes ? predicted_bytes : 0;
  uint64_t refused_staging_bytes = 0;
  while (true) {
    if (refused_staging_bytes > 0) [[unlikely]] {
      session.port.context.runtime.ReachProbe("client.staging_refused");
      staging_bytes = std::max(std::exchange(refused_staging_bytes, 0), predicted_bytes);
      co_await staging_reservation.Acquire(staging_bytes);
    }
    if (!was_delayed && is_delayed()) [[unlikely]] {
      was_delayed = true;
      Runtime& runtime = session.port.context.runtime;
      const MonotonicTime deadline = runtime.Now() + kRoutingTimeout;
      const auto must_wait = [&] { return is_delayed() && runtime.Now() < deadline; };
      co_await WaitWhileDelayed(runtime, session.port.key_count_poller, must_wait);
    }
    ServingRole role = ServingRole::kPrimary;
    if (!IsReadyAsPrimary(session, slot, is_write)) {
      // Otherwise the requests that wait for its permit would time out one after another.
      if (session.port.router.FindRoute(slot).kind != Route::kPrimary)
        staging_reservation.Release();
      const Result<ServingRole> routed_role = co_await RequireLocalRoute(session, slot, is_write);
      if (!routed_role) {
        reply.WriteError(routed_role.error().message);
        co_return {};
      }
      role = *routed_role;
    }
    const auto are_member_writes_delayed = [written_copy] {
      return written_copy != nullptr && written_copy->store.throttle().AreMemberWritesDelayed();
    };
    if (are_member_writes_delayed() && MayWriteMembers(request)) [[unlikely]] {
      co_await WaitWhileDelayed(session.port.context.runtime, session.port.rotation_poller,
                                are_member_writes_delayed);
      continue;
    }
    if (role == ServingRole::kPrimary &&
        !(needs_clock_check ? IsClockCheckCurrent(session) : TryAdmitWithoutClockCheck(session))) {
      const Status checked = co_await WaitForClockCheck(session, slot);
      if (checked) continue;
      reply.WriteError(checked.error().message);
      co_return {};
    }
    Status status;
    {
      Transaction transaction(
          *session.port.FindStore(), slot,
          required_keys.empty() ? request.keys : std::span<const Key>(required_keys),
          is_write ? TransactionMode::kReadWrite : TransactionMode::kReadOnly);
      if (is_write) {
        transaction.ChargeWritesTo(session.port.context.counters.write_memory);
        transaction.ChargeStagingTo(staging_reservation);
      }
      CommandContext context{transaction, request.arguments, request.keys, reply};
      if (!transaction.TryBegin()) {
        staging_reservation.ReleaseForLockWait();
        status = co_await PrefetchAndBegin(session, request, transaction);
      }
      if (!was_delayed && is_delayed()) continue;  // The delay began while it waited for its locks.
      // It follows the locks, so that the requests on one busy key do not take every permit.
      if (status && !staging_reservation.Covers(staging_bytes) &&
          !staging_reservation.TryResize(staging_bytes)) [[unlikely]] {
        refused_staging_bytes = staging_bytes;
        continue;
      }
      if (status) status = co_await execute(context);
      if (status && transaction.NeedsCommitPreparation()) co_await transaction.PrepareLargeCommit();
      if (status) [[likely]] {
        Result<ReplyCondition> condition = CommitTransaction(session, transaction, slot, role);
        if (condition) co_return *condition;
        status = std::unexpected(std::move(condition).error());
      }
      if (auto keys = transaction.ListRequiredKeys(); !keys.empty()) {
        // Its keys may differ in every attempt. So many keys make the next one lock the slot.
        if (transaction.HasTimeConflict() && !required_keys.empty()) {
          keys.resize(kMaxLockedKeyCount + 1, Key(keys.back()));
        }
        required_keys = std::move(keys);
      }
      if (transaction.needs_primary()) session.routing.replica_read = ReplicaRead::kForbidden;
      refused_staging_bytes = transaction.refused_staging_bytes();
    }
    reply.Truncate(0);
    // Each refusal raises the size class, so these attempts need no timeout.
    if (refused_staging_bytes > 0) continue;
    const bool is_retryable = status.error().code == ErrorCode::kUnavailable;
    if (!is_retryable) co_return WriteFailure(session, slot, status.error(), reply);
    if (!HasRoutingTime(session)) {
      const auto refusal = MakeRetryableError(session, slot, "TRYAGAIN " + status.error().message);
      reply.WriteError(refusal.error().message);
      co_return {};
    }
    session.port.context.runtime.ReachProbe("client.transaction_retried");
    co_await session.port.context.runtime.Sleep(kRetryDelay);
  }
}

// FLUSHALL and SCAN are examples. A script without keys accesses none.
bool AccessesWholeShard(const Command& command) {
  return (command.flags & (CommandFlag::kWrite | CommandFlag::kReadOnly)) != 0 &&
         (command.categories & AclCategory::kKeyspace) != 0;
}

// Orders the command like a request on every slot.
Task<Status> ExecuteShardCommand(ServerRequest& request) {
  ClientSession& session = request.session;
  co_await session.replies.WaitUntilEmpty();
  CO_RETURN_IF_ERROR(CheckEarlierRefusals(session, std::nullopt, ServingRole::kPrimary));
  const Status status = co_await session.port.commands.Execute(request);
  request.condition.has_slot = false;
  if (status || !status.error().message.starts_with("TRYAGAIN ")) co_return status;
  co_return MakeRetryableError(session, std::nullopt, status.error().message);
}

Task<ReplyCondition> ExecuteServerCommand(ClientSession& session, const Request& request,
                                          ReplyWriter& reply) {
  ServerRequest server_request{request, session, session.port.context, reply, {}};
  const size_t blocked_count = request.command->flags & CommandFlag::kBlocking ? 1 : 0;
  ClientPort& port = session.port;
  port.blocked_connection_count += blocked_count;
  const absl::Cleanup unblock = [&] { port.blocked_connection_count -= blocked_count; };
  const bool is_shard_command =
      port.context.copy != nullptr && AccessesWholeShard(*request.command);
  const Status status = co_await (is_shard_command ? ExecuteShardCommand(server_request)
                                                   : port.commands.Execute(server_request));
  if (!status) reply.WriteError(status.error().message);
  co_return server_request.condition;
}

Task<ReplyCondition> RunScriptTransaction(ClientSession& session, const Request& request,
                                          ReplyWriter& reply) {
  const bool is_write = (request.command->flags & CommandFlag::kWrite) != 0;
  const uint64_t staging_bytes = is_write ? PredictStagingBytes(request) : 0;
  return RunTransaction(
      session, request, is_write, staging_bytes, reply, [&](CommandContext& context) {
        return ExecuteScriptRequest(session, request, &context.transaction, reply);
      });
}

// `transaction` is null if `block` has no data command and nothing is watched.
Task<Status> ExecuteQueuedRequests(ClientSession& session, const MultiBlock& block,
                                   Transaction* transaction, ReplyWriter& reply) {
  if (transaction != nullptr && block.has_script) transaction->ExpectUndeclaredKeys();
  const FixedTimeScope fixed_time(session, transaction);
  session.exec_transaction = transaction;
  const absl::Cleanup reset_transaction = [&] { session.exec_transaction = nullptr; };
  reply.WriteArrayHeader(block.requests.size());
  for (size_t index = 0; index < block.requests.size(); ++index) {
    const Request request = block.requests.GetRequest(index);
    if (IsScriptWithKeys(request)) {
      CO_RETURN_IF_ERROR(co_await ExecuteScriptRequest(session, request, transaction, reply));
    } else if (transaction == nullptr || request.command->handler == nullptr) {
      // Without a confirmed time the whole block is repeated or refused.
      if (transaction != nullptr && request.command->name == "time") transaction->now();
      co_await ExecuteServerCommand(session, request, reply);
      CO_RETURN_IF_ERROR(reply.CheckSize());
    } else {
      CommandContext context{*transaction, request.arguments, request.keys, reply};
      CO_RETURN_IF_ERROR(co_await ExecuteCommand(*request.command, context));
    }
    if (transaction != nullptr) CO_RETURN_IF_ERROR(transaction->CheckSize());
    Runtime& runtime = session.port.context.runtime;
    if ((index + 1) % kQueuedRequestsPerYield == 0 ||
        ((index + 1) % kQueuedRequestsPerClockCheck == 0 && runtime.IsTimeSliceOver())) {
      co_await runtime.Yield();
    }
  }
  co_return {};
}

Task<Route> WaitForRoute(ClientSession& session, SlotId slot, bool is_write) {
  ClientPort& port = session.port;
  RoutingState& state = session.routing;
  while (true) {
    const bool allows_replica = session.allows_replica_reads && !is_write;
    const Route route =
        port.router.FindRoute(slot, allows_replica ? state.replica_read : ReplicaRead::kForbidden);
    if (route.IsLocal() && HasReplyOfEarlierEpoch(session)) {
      co_await session.replies.WaitUntilEmpty();
    } else if (route.kind == Route::kPrimary && is_write && MustWaitToWrite(session)) {
      co_await port.FindStore()->throttle().WaitForAdmission();
      session.is_write_admitted = true;
    } else if (route.kind == Route::kNeedsReadIndex) {
      // The index must cover the writes that this connection made while the copy was primary.
      co_await session.replies.WaitUntilEmpty();
      const Status status = co_await port.context.copy->replicator.WaitForReadIndex();
      state.replica_read = status ? ReplicaRead::kAtReadIndex : ReplicaRead::kForbidden;
    } else if (route.IsKnown() || !HasRoutingTime(session)) {
      co_return route;
    } else {
      co_await port.router.changed().Wait(state.deadline);
    }
  }
}

}  // namespace

Task<Result<ServingRole>> RequireLocalRoute(ClientSession& session, SlotId slot, bool is_write) {
  const Route route = co_await WaitForRoute(session, slot, is_write);
  if (route.kind == Route::kRedirect && NeedsTwoStepDrain(session)) {
    session.replies.HoldRunningReply(session.port.context.copy->stop_time + kHeldRedirectDelay);
  }
  if (!route.IsLocal()) co_return MakeRetryableError(session, slot, FormatRouteError(route, slot));
  const ServingRole role =
      route.kind == Route::kReplica ? ServingRole::kReplica : ServingRole::kPrimary;
  CO_RETURN_IF_ERROR(CheckEarlierRefusals(session, slot, role));
  co_return role;
}

uint64_t PredictStagingBytes(const Request& request) {
  if (!MayWriteMembers(request)) return 0;
  // The first operand is a key or a script.
  const Arguments operands = request.arguments.subspan(2);
  uint64_t byte_count = 0;
  for (const std::string_view operand : operands) byte_count += operand.size();
  return EstimateStagingBytes((operands.size() + 1) / 2, byte_count);
}

Task<ReplyCondition> ExecuteRequest(ClientSession& session, const Request& request,
                                    ReplyWriter& reply) {
  const Command* command = request.command;
  if (command->handler == nullptr) {
    return IsScriptWithKeys(request) ? RunScriptTransaction(session, request, reply)
                                     : ExecuteServerCommand(session, request, reply);
  }
  const bool is_write = (command->flags & CommandFlag::kWrite) != 0;
  return RunTransaction(
      session, request, is_write, is_write ? PredictStagingBytes(request) : 0, reply,
      [command](CommandContext& context) { return ExecuteCommand(*command, context); });
}

Task<ReplyCondition> ExecuteMultiBlock(ClientSession& session, const MultiBlock& block,
                                       const KeyWatch* watch, ReplyWriter& reply) {
  if (!block.slot && watch == nullptr) {
    const Status status = co_await ExecuteQueuedRequests(session, block, nullptr, reply);
    if (status) co_return {};
    reply.Truncate(0);
    reply.WriteError("ERR " + status.error().message);
    co_return {};
  }
  std::optional<ExecEffects> effects;
  const absl::Cleanup reset_effects = [&] { session.exec_effects = nullptr; };
  const auto execute = [&](CommandContext& context) -> Task<Status> {
    effects.reset();
    const auto is_modified = [&] {
      return watch != nullptr && context.transaction.IsModified(*watch);
    };
    if (is_modified()) {
      reply.WriteNullArray();
      co_return {};
    }
    if (block.has_server_command) session.exec_effects = &effects.emplace(session);
    CO_RETURN_IF_ERROR(co_await ExecuteQueuedRequests(session, block, &context.transaction, reply));
    // Nothing may suspend between the next check and the commit.
    if (context.transaction.NeedsCommitPreparation())
      co_await context.transaction.PrepareLargeCommit();
    // Watched keys are not locked, and may be in other slots. The next attempt replies with null.
    if (is_modified()) co_return MakeError(ErrorCode::kUnavailable, "a watched key was modified");
    co_return {};
  };
  const Request request{.keys = block.requests.keys(),
                        .slot = block.slot.value_or(session.watched_slot)};
  session.is_exec_restartable = true;
  ReplyCondition condition = co_await RunTransaction(session, request, block.has_write_command,
                                                     block.staging_bytes, reply, execute);
  session.is_exec_restartable = false;
  if (!effects || reply.GetBytesFrom(0).starts_with('-')) co_return condition;
  const MonotonicTime deadline = condition.kind == ReplyCondition::kRead
                                     ? session.port.context.runtime.Now() + kRoutingTimeout
                                     : kNoDeadline;
  const BarrierState state = condition.kind == ReplyCondition::kNone
                                 ? BarrierState::kPassed
                                 : co_await session.port.context.copy->replicator.WaitForBarrier(
                                       condition.barrier, deadline);
  if (state != BarrierState::kPassed && condition.kind == ReplyCondition::kRead) {
    reply.Truncate(0);
    reply.WriteError(
        MakeRetryableError(session, request.slot, "TRYAGAIN no replica confirmed the read")
            .error()
            .message);
    co_return {};
  }
  // The reply queue refuses a discarded write, and closes the connection after an unknown outcome.
  if (state != BarrierState::kDiscarded) effects->Commit();
  // With its effects committed, the block must not be refused after a later change of the time.
  if (state == BarrierState::kPassed) condition.barrier.time_version = 0;
  co_return condition;
}

}  // namespace pinkv
