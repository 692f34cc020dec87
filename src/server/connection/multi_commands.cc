#include "server/connection/multi_commands.h"

#include <absl/cleanup/cleanup.h>

#include "server/commands/errors.h"
#include "server/connection/request_dispatch.h"
#include "server/connection/script_commands.h"
#include "server/resp/reply_parser.h"

namespace pinkv {
namespace {

constexpr size_t kArgumentOverheadBytes = 96;
constexpr size_t kMaxCopiedArgumentCount = 32768;

// Clients repeat a refused block elsewhere without its WATCH, which would overwrite newer writes.
// After a null reply the application starts again at WATCH, which gets the refusal instead. Only a
// block for another shard needs its redirect, or it would return here forever.
bool ReplacesRefusalWithNull(const ClientSession& session, const KeyWatch* watch, SlotId slot) {
  return watch != nullptr &&
         (watch->is_written() || slot == session.watched_slot ||
          session.port.FindStore()->GetSlotAccess(slot) != SlotAccess::kNotOwned ||
          session.port.router.FindRoute(slot).kind != Route::kRedirect);
}

// The message of an error is the reply, which is a refusal.
Task<Status> RequireLocalRoute(ClientSession& session, SlotId slot, bool is_write) {
  const std::optional<Refusal> refusal =
      co_await session.port.executor.admission().WaitForRoute(session, slot, is_write);
  if (refusal) co_return MakeError(ErrorCode::kUnavailable, "{}", refusal->message);
  co_return {};
}

// Copies the arguments into the block, and adds the request.
Task<Status> StoreRequest(ClientSession& session, const Request& request) {
  MultiBlock& block = *session.multi;
  Runtime& runtime = session.port.context.runtime;
  std::vector<std::string_view>& arguments = block.requests.arguments();
  // Each later doubling would be one long copy. Untouched pages are not resident.
  if (arguments.size() + request.arguments.size() > kMaxCopiedArgumentCount) {
    block.requests.Reserve(kMaxMultiBlockBytes / kArgumentOverheadBytes);
  }
  const size_t initial_bytes = block.size_bytes;
  size_t step_bytes = 0;
  for (const std::string_view argument : request.arguments) {
    block.size_bytes += argument.size() + kArgumentOverheadBytes;
    if (block.size_bytes > kMaxMultiBlockBytes) {
      co_return MakeUserError(
          fmt::format("ERR the queued commands exceed {} bytes", kMaxMultiBlockBytes));
    }
    if (!block.reservation.TryResize(block.size_bytes)) {
      co_return block.reservation.MakeRetryableError("ERR transaction");
    }
    auto* copy = static_cast<char*>(block.argument_storage.allocate(argument.size(), 1));
    arguments.emplace_back(copy, argument.size());
    size_t offset = 0;
    do {
      const size_t byte_count = argument.copy(copy + offset, kBytesPerStep, offset);
      offset += byte_count;
      step_bytes += byte_count + kArgumentOverheadBytes;
      if (step_bytes < kBytesPerStep) continue;
      step_bytes = 0;
      co_await runtime.Yield();
    } while (offset < argument.size());
  }
  ClientPort& port = session.port;
  if (block.size_bytes - initial_bytes <= kMaxSmallRequestBytes) {
    co_return block.requests.AddRequest(port.commands, port.FindStore());
  }
  // kArgumentOverheadBytes covers the keys.
  co_return co_await block.requests.AddLargeRequest(runtime, port.commands, port.FindStore(),
                                                    /*reservation=*/nullptr);
}

Task<Status> QueueRequest(ClientSession& session, const Request& request) {
  MultiBlock& block = *session.multi;
  if (request.command->flags & CommandFlag::kNoMulti) {
    co_return MakeUserError(
        fmt::format("ERR Command '{}' not allowed inside a transaction", request.command->name));
  }
  if (!request.keys.empty()) {
    const bool is_write = (request.command->flags & CommandFlag::kWrite) != 0;
    // An exception for this request would leave phpredis inside MULTI, so EXEC gets the refusal.
    Status routed;
    if (!session.replies.may_be_phpredis()) {
      routed = co_await RequireLocalRoute(session, request.slot, is_write);
    }
    if (!routed) {
      if (!ReplacesRefusalWithNull(session, session.watch.get(), request.slot)) co_return routed;
      block.is_aborted = true;
    }
    block.has_write_command |= is_write;
    block.staging_bytes += PredictStagingBytes(request);
    block.has_script |= IsScriptWithKeys(request);
    block.has_several_slots |= block.slot && block.slot != request.slot;
    block.slot = request.slot;
  }
  block.has_server_command |= request.command->handler == nullptr && !IsScriptWithKeys(request);
  if (block.has_rejected_command) co_return {};
  co_return co_await StoreRequest(session, request);
}

Task<Status> HandleMulti(ServerRequest& request) {
  if (TrackingClient* client =
          request.session.port.observer.tracking().FindClient(request.session.id)) {
    client->multi_request_number = request.session.replies.GetRunningRequestNumber().value();
  }
  request.session.multi = std::make_unique<MultiBlock>(request.context.counters.client_memory);
  return HandleNoOperation(request);
}

void BeginExecWatch(ClientSession& session, const MultiBlock& block) {
  if (!block.has_rejected_command) session.watch->RestrictLoggedWatch(ComputeBlockDigest(block));
  // Beyond it, the oldest is abandoned, which can only abort more blocks.
  constexpr size_t kMaxExecWatchCount = 256;
  std::vector<ExecWatch>& watches = session.exec_watches;
  if (watches.size() == kMaxExecWatchCount) watches.erase(watches.begin());
  watches.push_back({std::move(session.watch), session.replies.GetRunningRequestNumber().value()});
}

std::unique_ptr<KeyWatch> TakeLastExecWatch(ClientSession& session) {
  std::unique_ptr<KeyWatch> watch = std::move(session.exec_watches.back().watch);
  session.exec_watches.pop_back();
  return watch;
}

Task<Status> HandleExec(ServerRequest& request) {
  ClientSession& session = request.session;
  if (!session.multi) co_return MakeUserError("ERR EXEC without MULTI");
  std::unique_ptr<MultiBlock> block = std::move(session.multi);
  const KeyWatch* watch = session.watch.get();
  if (watch != nullptr) BeginExecWatch(session, *block);
  const absl::Cleanup restore_for_restart = [&] {
    if (!std::exchange(session.is_exec_restartable, false)) return;
    session.multi = std::move(block);
    if (watch != nullptr) session.watch = TakeLastExecWatch(session);
  };
  session.may_request_write = block->has_write_command;
  // The reply queue must not refuse an earlier read while it lacks this block's committed write.
  const bool is_large = block->requests.arguments().size() > kMaxCopiedArgumentCount;
  if (is_large || block->has_server_command) co_await session.replies.WaitUntilEmpty();
  if (block->has_rejected_command) {
    co_return MakeError(ErrorCode::kAborted,
                        "EXECABORT Transaction discarded because of previous errors.");
  }
  if (block->has_several_slots) co_return MakeError(ErrorCode::kInvalidArgument, kCrossSlotError);
  bool is_aborted = block->is_aborted;
  if (!is_aborted) {
    request.condition = co_await ExecuteMultiBlock(session, *block, watch, request.reply);
    if (ReplacesRefusalWithNull(session, watch, block->slot.value_or(session.watched_slot))) {
      request.condition.null_reply_protocol = session.protocol;
      is_aborted = request.condition.outcome == ReplyCondition::kRefusal;
    }
    // The record follows the block's own, so it commits only if the block does.
    if (watch != nullptr && request.condition.outcome == ReplyCondition::kResult) {
      TakeLastExecWatch(session)->EndLoggedWatch();
    }
  }
  if (is_aborted) {
    request.reply.Truncate(0);
    request.reply.WriteNullArray();
  }
  if (is_large) co_await block->requests.ClearInSteps(request.context.runtime);
  co_return {};
}

Task<Status> HandleDiscard(ServerRequest& request) {
  if (!request.session.multi) co_return MakeUserError("ERR DISCARD without MULTI");
  request.session.multi.reset();
  EndWatch(request.session.watch);
  request.reply.WriteOk();
  co_return {};
}

// phpredis reports a WATCH as successful after any error for which it does not throw.
std::unexpected<Error> MakeWatchError(const ClientSession& session, const Error& cause) {
  return MakeUserError(fmt::format(
      "{}ERR {}", session.replies.may_be_phpredis() ? kPhpredisRefusalPrefix : "", cause.message));
}

// The reply waits for the record, so every later primary of the slot knows of the watch. After a
// refusal, the client would not expect the watch, and a plain block could get a null reply.
Status LogWatch(ServerRequest& request) {
  ServedCopy& copy = *request.context.copy;
  if (!copy.store.context().is_format_level_5_enabled) {
    return {};
  }
  const Result<LogAddress> address =
      request.session.watch->LogKeys(request.slot, request.keys, request.session.ComputeHostHash());
  if (!address) return MakeWatchError(request.session, address.error());
  request.condition = {.barrier = copy.replicator.CreateBarrier(*address, /*has_writes=*/true),
                       .slot = request.slot,
                       .kind = ReplyCondition::kWrite,
                       .is_refusable = false};
  return {};
}

// WATCH is admitted as a write, because only a primary can log it.
Task<Status> AdmitWatch(ClientSession& session, SlotId slot) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await RequireLocalRoute(session, slot, /*is_write=*/true));
    const auto paused_slot = session.watch ? session.watch->FindPausedSlot() : std::nullopt;
    if (!paused_slot) co_return {};
    // The redirect of a slot that has left does not concern this request.
    const Status status = co_await RequireLocalRoute(session, *paused_slot, /*is_write=*/true);
    if (status || !session.watch->FindPausedSlot()) continue;
    session.RecordRefusal(slot, {status.error().message}, /*starts_draining=*/false);
    co_return status;
  }
}

Task<Status> HandleWatch(ServerRequest& request) {
  ClientSession& session = request.session;
  CO_RETURN_IF_ERROR(co_await AdmitWatch(session, request.slot));
  if (!session.watch) {
    session.watch = std::make_unique<KeyWatch>(request.context.copy->store,
                                               &request.context.counters.client_memory);
  }
  if (const Status status = LogWatch(request); !status) {
    // Otherwise a plain block could get a null reply.
    if (session.watch->key_count() == 0) EndWatch(session.watch);
    co_return status;
  }
  session.watched_slot = request.slot;
  // The keys before a failure stay watched.
  for (const Key& key : request.keys) {
    if (const Status status = session.watch->Add(request.slot, key); !status) {
      co_return MakeWatchError(session, status.error());
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(request));
  }
  request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleUnwatch(ServerRequest& request) {
  EndWatch(request.session.watch);
  return HandleNoOperation(request);
}

constexpr uint32_t kExecFlags = kAnyRoleFlags | CommandFlag::kNoScript;
constexpr uint32_t kFlags = kExecFlags | CommandFlag::kFast | CommandFlag::kAllowBusy;
constexpr uint32_t kCategory = AclCategory::kTransaction;

constexpr ServerCommand kCommands[] = {
    {"multi", 1, kFlags | CommandFlag::kNoMulti, kCategory, HandleMulti},
    {"exec", 1, kExecFlags | CommandTrait::kUnqueued | CommandTrait::kConditionalWrite, kCategory,
     HandleExec},
    {"discard", 1, kFlags | CommandTrait::kUnqueued, kCategory, HandleDiscard},
    {"watch", -2, kFlags | CommandFlag::kNoMulti | CommandTrait::kLongArguments, kCategory,
     HandleWatch, kAllKeys},
    {"unwatch", 1, kFlags, kCategory, HandleUnwatch},
};

}  // namespace

void EndWatch(std::unique_ptr<KeyWatch>& watch) {
  if (watch != nullptr) std::exchange(watch, nullptr)->EndLoggedWatch();
}

void EndWatchesOfDeliveredReplies(ClientSession& session) {
  std::vector<ExecWatch>& watches = session.exec_watches;
  auto entry = watches.begin();
  for (; entry != watches.end() && session.replies.IsDelivered(entry->reply_number); ++entry) {
    entry->watch->EndLoggedWatch();
  }
  watches.erase(watches.begin(), entry);
}

Task<> EndWatchesAfterPeerClose(ClientSession& session) {
  if (session.exec_watches.empty() || !session.has_peer_closed) co_return;
  // A client that closes with an unread reply resets the connection.
  if (co_await session.socket.WaitForOutput(SIZE_MAX)) EndWatchesOfDeliveredReplies(session);
}

Task<ReplyCondition> HandleRequestInMulti(ClientSession& session, const Request& request,
                                          ReplyWriter& reply) {
  if (request.command->HasFlag(CommandTrait::kUnqueued)) {
    co_return co_await ExecuteRequest(session, request, reply);
  }
  if (const Status status = co_await QueueRequest(session, request)) {
    reply.WriteEncoded("+QUEUED\r\n");
  } else {
    session.multi->has_rejected_command = true;
    reply.WriteError(status.error().message);
  }
  co_return {};
}

std::span<const ServerCommand> GetMultiCommands() { return kCommands; }

}  // namespace pinkv
