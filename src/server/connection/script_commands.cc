#include "server/connection/script_commands.h"

#include "server/commands/arguments.h"

namespace pinkv {
namespace {

ScriptCache& GetScriptCache(ClientSession& session) {
  ExecEffects* effects = session.exec_effects;
  return effects != nullptr && effects->has_flushed_scripts() ? effects->loaded_scripts()
                                                              : session.port.scripts.cache();
}

std::shared_ptr<const Script> FindScript(ClientSession& session, std::string_view digest) {
  if (digest.size() != sizeof(ScriptDigest)) return nullptr;
  const std::string lower_case_digest = absl::AsciiStrToLower(std::string(digest));
  if (session.exec_effects != nullptr) {
    if (auto script = session.exec_effects->loaded_scripts().Find(lower_case_digest)) return script;
  }
  return GetScriptCache(session).Find(lower_case_digest);
}

Task<> ExecuteServerCommandForScript(ClientSession& session, Transaction* transaction,
                                     const Command& command, Arguments arguments,
                                     ReplyWriter& reply) {
  if (!command.HasFlag(CommandTrait::kScriptCallable)) {
    co_return reply.WriteError(
        fmt::format("ERR This command is not allowed from script: '{}'", command.name));
  }
  ServerRequest request{
      {.command = &command, .arguments = arguments}, session, session.port.context, reply, {}};
  request.transaction = transaction != nullptr ? transaction : session.exec_transaction;
  const Status status = co_await session.port.commands.Execute(request);
  if (!status) reply.WriteError(status.error().message);
}

Task<Status> FindAndExecuteScript(ClientSession& session, const Request& request,
                                  Transaction* transaction, ReplyWriter& reply) {
  if (transaction != nullptr) transaction->ExpectUndeclaredKeys();
  const FixedTimeScope fixed_time(session, transaction);
  ScriptEngine& engine = session.port.scripts;
  std::shared_ptr<const Script> script;
  if (request.command->HasFlag(CommandTrait::kTakesScriptDigest)) {
    script = FindScript(session, request.arguments[1]);
  } else {
    CO_ASSIGN_OR_RETURN(script,
                        co_await engine.Load(request.arguments[1], GetScriptCache(session)));
  }
  if (!script) {
    reply.WriteError("NOSCRIPT No matching script.");
    co_return {};
  }
  const auto execute_server_command = [&](const Command& command, Arguments arguments,
                                          ReplyWriter& command_reply) {
    // What the script does with the time may commit only if that time is confirmed.
    if (transaction != nullptr && command.HasFlag(CommandTrait::kReportsTime)) transaction->now();
    return ExecuteServerCommandForScript(session, transaction, command, arguments, command_reply);
  };
  const ScriptContext context{.transaction = transaction,
                              .exec_transaction = session.exec_transaction,
                              .key_names = request.arguments.subspan(3, request.keys.size()),
                              .arguments = request.arguments.subspan(3 + request.keys.size()),
                              .is_read_only = !(request.command->flags & CommandFlag::kWrite),
                              .reply = reply,
                              .execute_server_command = execute_server_command,
                              // A client may turn its tracking on while the script runs.
                              .observer = &session};
  CO_RETURN_IF_ERROR(co_await engine.Execute(*script, context));
  // Commit would fail too, but would discard the keys that the next attempt must lock.
  co_return transaction != nullptr ? transaction->CheckCanCommit() : Status{};
}

// The code of a limit remains, because it rolls back an enclosing MULTI block.
std::unexpected<Error> ConvertScriptError(const Error& error) {
  std::unexpected<Error> reply = ConvertToReply(error);
  if (error.code == ErrorCode::kLimitExceeded) reply.error().code = error.code;
  return reply;
}

Task<Status> HandleScriptWithoutKeys(ServerRequest& request) {
  const Status status =
      co_await ExecuteScriptRequest(request.session, request, nullptr, request.reply);
  co_return status ? status : ConvertScriptError(status.error());
}

Task<Status> HandleScriptLoad(ServerRequest& request) {
  ScriptEngine& engine = request.session.port.scripts;
  ExecEffects* effects = request.session.exec_effects;
  const auto script = co_await engine.Load(
      request.arguments[2], effects != nullptr ? effects->loaded_scripts() : engine.cache());
  if (!script) co_return ConvertScriptError(script.error());
  request.reply.WriteBulkString((*script)->digest);
  co_return {};
}

Task<Status> HandleScriptExists(ServerRequest& request) {
  request.reply.WriteArrayHeader(request.arguments.size() - 2);
  for (const std::string_view digest : request.arguments.subspan(2)) {
    request.reply.WriteInteger(FindScript(request.session, digest) != nullptr);
  }
  co_return {};
}

Task<Status> HandleScriptFlush(ServerRequest& request) {
  const Arguments options = request.arguments.subspan(2);
  if (options.size() > 1 ||
      (options.size() == 1 && !IsKeyword(options[0], "sync") && !IsKeyword(options[0], "async"))) {
    co_return MakeUserError("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
  }
  if (ExecEffects* effects = request.session.exec_effects) {
    effects->FlushScripts();
  } else {
    request.session.port.scripts.cache() = {};
  }
  request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleScriptKill(ServerRequest& request) {
  ScriptEngine& engine = request.session.port.scripts;
  if (!engine.has_running_script()) {
    co_return MakeError(ErrorCode::kNotFound, "NOTBUSY No scripts in execution right now.");
  }
  ApplyOnCommit(request.session, [&engine] { engine.KillRunningScripts(); });
  request.reply.WriteOk();
  co_return {};
}

constexpr KeyCountErrors kKeyCountErrors{kNotAnIntegerError, "ERR Number of keys can't be negative",
                                         "ERR Number of keys can't be greater than number of args"};
constexpr KeyPositions kKeys{.count_index = 2, .count_errors = &kKeyCountErrors, .min_count = 0};
constexpr uint32_t kFlags = CommandFlag::kNoScript | CommandFlag::kStale;
constexpr uint32_t kWriteFlags = kFlags | CommandFlag::kWrite | CommandTrait::kVariadic;
constexpr uint32_t kReadFlags = kFlags | CommandFlag::kReadOnly | CommandTrait::kVariadic;
constexpr uint32_t kCategory = AclCategory::kScripting;

constexpr ServerCommand kCommands[] = {
    {"eval", -3, kWriteFlags, kCategory, HandleScriptWithoutKeys, kKeys},
    {"evalsha", -3, kWriteFlags | CommandTrait::kTakesScriptDigest, kCategory,
     HandleScriptWithoutKeys, kKeys},
    {"eval_ro", -3, kReadFlags, kCategory, HandleScriptWithoutKeys, kKeys},
    {"evalsha_ro", -3, kReadFlags | CommandTrait::kTakesScriptDigest, kCategory,
     HandleScriptWithoutKeys, kKeys},
    {"script|load", 3, kFlags | CommandTrait::kLongArguments, kCategory, HandleScriptLoad},
    {"script|exists", -3, kFlags, kCategory, HandleScriptExists},
    {"script|flush", -2, kFlags, kCategory, HandleScriptFlush},
    {"script|kill", 2, kFlags | CommandFlag::kAllowBusy, kCategory, HandleScriptKill},
};

}  // namespace

CommandExecution ExecuteScriptRequest(ClientSession& session, const Request& request,
                                      Transaction* transaction, ReplyWriter& reply) {
  return {FindAndExecuteScript(session, request, transaction, reply), reply};
}

std::span<const ServerCommand> GetScriptCommands() { return kCommands; }

}  // namespace pinkv
