#include "server/connection/request_dispatch.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <functional>
#include <set>

#include "base/checksum.h"
#include "server/connection/script_commands.h"
#include "storage/store/logged_watch_table.h"

namespace pinkv {
namespace {

constexpr size_t kQueuedRequestsPerYield = 128;
constexpr size_t kQueuedRequestsPerClockCheck = 8;
constexpr std::string_view kAbandonedWatchError =
    "EXECABORT Transaction discarded because it writes a modified key that this host watched on "
    "another connection, which it may have lost. Start again with WATCH.";

// FLUSHALL and SCAN are examples. A script without keys accesses none.
bool AccessesWholeShard(const Command& command) {
  return (command.flags & (CommandFlag::kWrite | CommandFlag::kReadOnly)) != 0 &&
         (command.categories & AclCategory::kKeyspace) != 0;
}

// Orders the command like a request on every slot. Its handler refuses it with kUnavailable.
Task<Status> ExecuteShardCommand(ServerRequest& request) {
  ClientSession& session = request.session;
  co_await session.replies.WaitUntilEmpty();
  if (const auto refusal = RepeatEarlierRefusal(session, std::nullopt, ServingRole::kPrimary)) {
    request.condition = WriteRefusal(*refusal, request.reply);
    co_return {};
  }
  const Status status = co_await session.port.commands.Execute(request);
  request.condition.is_refusable = false;  // It has no redirect.
  if (!status && status.error().code == ErrorCode::kUnavailable) {
    session.RecordRefusal(std::nullopt, {status.error().message}, /*starts_draining=*/false);
  }
  co_return status;
}

Task<ReplyCondition> ExecuteServerCommand(ClientSession& session, const Request& request,
                                          ReplyWriter& reply) {
  ServerRequest server_request{request, session, session.port.context, reply, {}};
  ClientPort& port = session.port;
  const bool is_shard_command =
      port.context.copy != nullptr && AccessesWholeShard(*request.command);
  const Status status = co_await (is_shard_command ? ExecuteShardCommand(server_request)
                                                   : port.commands.Execute(server_request));
  if (!status) reply.WriteError(status.error().message);
  co_return server_request.condition;
}

// An error is the command's reply, unless it is a limit's and there is a transaction to roll back.
Task<Status> ExecuteQueuedServerCommand(ClientSession& session, const Request& request,
                                        ReplyWriter& reply) {
  ServerRequest server_request{request, session, session.port.context, reply, {}};
  server_request.transaction = session.exec_transaction;
  const Status status = co_await session.port.commands.Execute(server_request);
  if (status) co_return {};
  const Error& error = status.error();
  if (error.code == ErrorCode::kLimitExceeded && server_request.transaction != nullptr) {
    co_return std::unexpected(
        Error{error.code, std::string(absl::StripPrefix(error.message, "ERR "))});
  }
  reply.WriteError(error.message);
  co_return {};
}

Task<ReplyCondition> ExecuteScriptWithKeys(ClientSession& session, const Request& request,
                                           ReplyWriter& reply) {
  const auto run = [&](CommandContext& context) -> Task<Status> {
    co_return co_await ExecuteScriptRequest(session, request, &context.transaction, reply);
  };
  const Procedure procedure{request.command->HasFlag(CommandFlag::kWrite),
                            PredictStagingBytes(request), run};
  co_return co_await session.port.executor.Execute(session, request, reply, &procedure);
}

// Finds out whether one attempt at a block may rely on a modified watch that its client made on
// another connection. It checks the declared keys of the commands that may write at once, and their
// other keys when a script uses them.
class AbandonedWatchCheck {
 public:
  AbandonedWatchCheck(const ClientSession& session, const MultiBlock& block, const KeyWatch* watch,
                      Transaction& transaction)
      : watch_(watch), transaction_(transaction) {
    if (!block.has_write_command || !transaction.HasLoggedWatches()) return;
    origin_ = {session.ComputeHostHash(), session.connect_time, ComputeBlockDigest(block)};
    for (size_t index = 0; index < block.requests.size(); ++index) {
      const Request request = block.requests.GetRequest(index);
      if (!request.command->HasFlag(CommandFlag::kWrite)) continue;
      for (const Key& key : request.keys) CheckKey(key);
    }
    key_observer_ = [this](const Key& key) { CheckKey(key); };
  }
  AbandonedWatchCheck(const AbandonedWatchCheck&) = delete;
  AbandonedWatchCheck& operator=(const AbandonedWatchCheck&) = delete;
  ~AbandonedWatchCheck() { transaction_.ObserveAddedKeys(nullptr); }

  // Precedes the execution of each request of the block. A read-only script overwrites nothing.
  void BeginRequest(const Request& request) {
    const bool is_observed = key_observer_ && request.command->HasFlag(CommandFlag::kWrite);
    transaction_.ObserveAddedKeys(is_observed ? &key_observer_ : nullptr);
  }
  bool has_modified_watch() const { return has_modified_watch_; }

 private:
  void CheckKey(const Key& key) {
    if (has_modified_watch_ || (watch_ != nullptr && watch_->Contains(transaction_.slot(), key))) {
      return;
    }
    has_modified_watch_ =
        transaction_.HasModifiedAbandonedWatch(origin_, key.digest, checked_watches_);
  }

  const KeyWatch* const watch_;
  Transaction& transaction_;
  BlockOrigin origin_;
  std::function<void(const Key&)> key_observer_;
  // By their numbers. A second check would take the block's own writes for a modification.
  std::set<uint64_t> checked_watches_;
  bool has_modified_watch_ = false;
};

// `transaction` and `watch_check` are null if `block` has no data command and nothing is watched.
Task<Status> ExecuteQueuedRequests(ClientSession& session, const MultiBlock& block,
                                   Transaction* transaction, AbandonedWatchCheck* watch_check,
                                   ReplyWriter& reply) {
  if (transaction != nullptr && block.has_script) transaction->ExpectUndeclaredKeys();
  const FixedTimeScope fixed_time(session, transaction);
  session.exec_transaction = transaction;
  const absl::Cleanup reset_transaction = [&] { session.exec_transaction = nullptr; };
  reply.WriteArrayHeader(block.requests.size());
  for (size_t index = 0; index < block.requests.size(); ++index) {
    const Request request = block.requests.GetRequest(index);
    if (watch_check != nullptr) watch_check->BeginRequest(request);
    if (IsScriptWithKeys(request)) {
      CO_RETURN_IF_ERROR(co_await ExecuteScriptRequest(session, request, transaction, reply));
    } else if (transaction == nullptr || request.command->handler == nullptr) {
      // Without a confirmed time the whole block is repeated or refused.
      if (transaction != nullptr && request.command->HasFlag(CommandTrait::kReportsTime))
        transaction->now();
      CO_RETURN_IF_ERROR(co_await ExecuteQueuedServerCommand(session, request, reply));
      CO_RETURN_IF_ERROR(reply.CheckSize());
    } else {
      CommandContext context{*transaction, request.arguments, request.keys, reply};
      context.observer = session.FindCommandObserver();
      CO_RETURN_IF_ERROR(co_await ExecuteCommand(*request.command, context));
    }
    if (transaction != nullptr) CO_RETURN_IF_ERROR(transaction->CheckCanCommit());
    Runtime& runtime = session.port.context.runtime;
    if ((index + 1) % kQueuedRequestsPerYield == 0 ||
        ((index + 1) % kQueuedRequestsPerClockCheck == 0 && runtime.IsTimeSliceOver())) {
      co_await runtime.Yield();
    }
  }
  co_return {};
}

// Applies the effects of the server commands in a block whose transaction has ended with
// `condition`, unless the block turns out not to have executed.
Task<ReplyCondition> CommitExecEffects(ClientSession& session, ExecEffects& effects,
                                       ReplyCondition condition, ReplyWriter& reply) {
  const ClientContext& context = session.port.context;
  const bool is_read = condition.kind == ReplyCondition::kRead;
  BarrierState state = BarrierState::kPassed;
  if (condition.kind != ReplyCondition::kNone) {
    state = co_await context.copy->replicator.WaitForBarrier(
        condition.barrier, is_read ? context.runtime.Now() + kRoutingTimeout : kNoDeadline);
  }
  if (state != BarrierState::kPassed && is_read) {
    const Refusal refusal = Refusal::ForCause("no replica confirmed the read");
    session.RecordRefusal(condition.slot, refusal, /*starts_draining=*/false);
    reply.Truncate(0);
    co_return WriteRefusal(refusal, reply);
  }
  // The reply queue refuses a discarded write, and closes the connection after an unknown outcome.
  if (state != BarrierState::kDiscarded) effects.Commit();
  // With its effects committed, the block must not be refused after a later change of the time.
  if (state == BarrierState::kPassed) condition.barrier.time_version = 0;
  co_return condition;
}

}  // namespace

Task<ReplyCondition> ExecuteRequest(ClientSession& session, const Request& request,
                                    ReplyWriter& reply) {
  if (request.command->handler != nullptr) {
    if (request.command->HasFlag(CommandFlag::kBlocking)) [[unlikely]] {
      return ExecuteBlockingRequest(session, request, reply);
    }
    return session.port.executor.Execute(session, request, reply);
  }
  return IsScriptWithKeys(request) ? ExecuteScriptWithKeys(session, request, reply)
                                   : ExecuteServerCommand(session, request, reply);
}

uint64_t ComputeBlockDigest(const MultiBlock& block) {
  constexpr size_t kMaxRequestCount = 32;
  constexpr size_t kMaxArgumentCount = 32;
  constexpr size_t kMaxArgumentBytes = 256;
  uint64_t digest = 0;
  for (size_t index = 0; index < std::min(block.requests.size(), kMaxRequestCount); ++index) {
    const Request request = block.requests.GetRequest(index);
    if (request.keys.empty()) continue;
    // On a new connection, ioredis sends EVAL instead of EVALSHA.
    const Arguments arguments = request.arguments.subspan(IsScriptWithKeys(request) ? 2 : 0);
    for (const std::string_view argument :
         arguments.first(std::min(arguments.size(), kMaxArgumentCount))) {
      digest = ComputeChecksum(argument.substr(0, kMaxArgumentBytes), digest);
    }
  }
  return digest;
}

Task<ReplyCondition> ExecuteMultiBlock(ClientSession& session, const MultiBlock& block,
                                       const KeyWatch* watch, ReplyWriter& reply) {
  if (!block.slot && watch == nullptr) {
    const Status status = co_await ExecuteQueuedRequests(session, block, nullptr, nullptr, reply);
    if (status) co_return {};
    reply.Truncate(0);
    reply.WriteError("ERR " + status.error().message);
    co_return {};
  }
  bool has_run = false;         // In the last attempt.
  bool is_rolled_back = false;  // The same, for an abandoned watch of an undeclared key.
  std::optional<ExecEffects> effects;
  const absl::Cleanup reset_effects = [&] { session.exec_effects = nullptr; };
  const auto execute = [&](CommandContext& context) -> Task<Status> {
    effects.reset();
    const auto is_modified = [&] {
      return watch != nullptr && context.transaction.IsModified(*watch);
    };
    has_run = is_rolled_back = false;
    if (is_modified()) {
      reply.WriteNullArray();
      co_return {};
    }
    // The caller of a plain block would not check for a null reply.
    AbandonedWatchCheck watch_check(session, block, watch, context.transaction);
    if (watch_check.has_modified_watch()) {
      session.port.context.runtime.ReachProbe("client.abandoned_watch_aborted_block");
      reply.WriteError(kAbandonedWatchError);
      co_return {};
    }
    has_run = true;
    if (block.has_server_command) session.exec_effects = &effects.emplace(session);
    CO_RETURN_IF_ERROR(
        co_await ExecuteQueuedRequests(session, block, &context.transaction, &watch_check, reply));
    is_rolled_back = watch_check.has_modified_watch();
    if (is_rolled_back) co_return MakeError(ErrorCode::kAborted, kAbandonedWatchError);
    // Nothing may suspend between the next check and the commit.
    if (context.transaction.NeedsCommitPreparation())
      co_await context.transaction.PrepareLargeCommit();
    // Watched keys are not locked, and may be in other slots. The next attempt replies with null.
    if (is_modified()) co_return MakeError(ErrorCode::kUnavailable, "a watched key was modified");
    co_return {};
  };
  const Request request{.keys = block.requests.keys(),
                        .slot = block.slot.value_or(session.watched_slot)};
  const Procedure procedure{block.has_write_command, block.staging_bytes, execute};
  session.is_exec_restartable = true;
  ReplyCondition condition =
      co_await session.port.executor.Execute(session, request, reply, &procedure);
  session.is_exec_restartable = false;
  if (is_rolled_back && condition.outcome == ReplyCondition::kFailure) {
    reply.Truncate(0);
    reply.WriteError(kAbandonedWatchError);
  }
  if (!has_run && condition.outcome == ReplyCondition::kResult)
    condition.outcome = ReplyCondition::kFailure;
  if (!effects || condition.outcome != ReplyCondition::kResult) co_return condition;
  co_return co_await CommitExecEffects(session, *effects, condition, reply);
}

}  // namespace pinkv
