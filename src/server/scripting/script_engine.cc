#include "server/scripting/script_engine.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "runtime/async/combinators.h"
#include "server/commands/errors.h"
#include "server/scripting/lua_interpreter.h"

namespace pinkv {
namespace {

constexpr size_t kMaxInterpreterCount = 64;
constexpr size_t kMaxIdleInterpreterCount = 16;
constexpr size_t kMaxAggregateReplyBytes = kMaxScriptMemoryBytes / 8;
constexpr size_t kParsedBytesPerStep = 32 * kKiB;
constexpr size_t kHashedKeyBytesPerStep = 64 * kKiB;
// Of the ReplyParser.
constexpr size_t kParsedBytesPerElement = 40;

// The elapsed time of a script, without the pauses of its process.
class ScriptTimer {
 public:
  explicit ScriptTimer(Runtime& runtime) : runtime_(runtime), update_time_(runtime.Now()) {}

  Duration UpdateElapsedTime() {
    const MonotonicTime now = runtime_.Now();
    elapsed_time_ += std::min<Duration>(now - std::exchange(update_time_, now), kMaxStepDuration);
    return elapsed_time_;
  }

  // Counts the wait for a permit, which has no steps of its own.
  Task<Semaphore::Permit> AcquirePermit(Semaphore& permits) {
    const auto update_periodically = [this]() -> Task<Semaphore::Permit> {
      while (true) {
        co_await runtime_.Sleep(kMaxStepDuration / 2);
        UpdateElapsedTime();
      }
    };
    co_return co_await Race(runtime_, permits.Acquire(), update_periodically());
  }

 private:
  // A running script is checked far more often, so a longer step is a pause or a stalled disk.
  static constexpr Duration kMaxStepDuration = 1s;

  Runtime& runtime_;
  MonotonicTime update_time_;
  Duration elapsed_time_{};
};

Task<> FinishClosing(Runtime& runtime, std::unique_ptr<LuaInterpreter> interpreter) {
  while (!interpreter->ContinueClosing()) co_await runtime.Yield();
}

}  // namespace

ScriptEngine::ScriptEngine(Runtime& runtime, const CommandTable& commands, MemoryQuota& quota,
                           TaskScope* closing_scope)
    : runtime_(runtime),
      commands_(commands),
      quota_(quota),
      interpreter_permits_(runtime, kMaxInterpreterCount),
      closing_scope_(closing_scope != nullptr ? *closing_scope : scope_) {}

ScriptEngine::~ScriptEngine() = default;

Task<Result<std::shared_ptr<const Script>>> ScriptEngine::Load(std::string_view source,
                                                               ScriptCache& cache) {
  CO_ASSIGN_OR_RETURN(Script script, ParseScript(source));
  if (auto cached = cache.Find(script.digest)) co_return cached;
  ScriptRun run{
      .digest = script.digest, .code = script.code, .random = Rand48(runtime_.GetRandom())};
  CO_RETURN_IF_ERROR(co_await RunToCompletion(run, nullptr));
  if (run.error_reply) co_return MakeUserError(*run.error_reply);
  co_return cache.Add(std::move(script));
}

Task<Status> ScriptEngine::Execute(const Script& script, ScriptContext context) {
  context.is_read_only |= script.is_read_only;
  ReplyWriter& reply = context.reply;
  const size_t reply_offset = reply.size();
  ScriptRun run{.digest = script.digest,
                .code = script.code,
                .keys = context.key_names,
                .arguments = context.arguments,
                .reply = &reply,
                .random = Rand48(runtime_.GetRandom())};
  const Status status = co_await RunToCompletion(run, &context);
  if (!status || run.error_reply) reply.Truncate(reply_offset);
  if (status && run.error_reply) reply.WriteError(*run.error_reply);
  co_return status;
}

Task<Status> ScriptEngine::RunToCompletion(ScriptRun& run, const ScriptContext* context) {
  using enum LuaInterpreter::Event;
  ScriptTimer timer(runtime_);
  const Semaphore::Permit permit =
      co_await (running_count_ < kMaxInterpreterCount ? interpreter_permits_.Acquire()
                                                      : timer.AcquirePermit(interpreter_permits_));
  const uint64_t initial_kill_count = kill_count_;
  ++running_count_;
  std::unique_ptr<LuaInterpreter> interpreter = AcquireInterpreter();
  const absl::Cleanup release = [&] {
    --running_count_;
    ReleaseInterpreter(std::move(interpreter));
  };
  const auto check_abort = [&]() -> Status {
    if (kill_count_ != initial_kill_count) {
      return MakeError(ErrorCode::kAborted, "Script killed by user with SCRIPT KILL");
    }
    if (timer.UpdateElapsedTime() < kScriptTimeout) return {};
    return MakeError(ErrorCode::kLimitExceeded, "script exceeds the time limit of {} s",
                     kScriptTimeout / 1s);
  };
  std::string command_output;
  MemoryReservation output_reservation(quota_);
  ReplyParser parser;
  MemoryReservation parser_reservation(quota_);
  while (true) {
    CO_ASSIGN_OR_RETURN(const LuaInterpreter::Event event, interpreter->Resume(run));
    if (run.reply != nullptr) CO_RETURN_IF_ERROR(run.reply->CheckSize());
    if (event == kFinished) co_return {};
    if (event == kPreempted) co_await runtime_.Yield();
    // It precedes every other failure, because the caller starts the script again on kUnavailable.
    CO_RETURN_IF_ERROR(check_abort());
    if (context != nullptr && context->transaction != nullptr) {
      CO_RETURN_IF_ERROR(context->transaction->CheckCanCommit());
    } else if (context != nullptr && context->exec_transaction != nullptr) {
      CO_RETURN_IF_ERROR(context->exec_transaction->CheckCanCommit());
    }
    if (event != kCommand) continue;
    command_output.clear();
    ReplyWriter reply(command_output, run.command_protocol, &output_reservation);
    const Status status = co_await CommandExecution(
        ExecuteScriptCommand(*context, run.command, reply, check_abort), reply);
    CO_RETURN_IF_ERROR(check_abort());
    CO_RETURN_IF_ERROR(status);
    if (command_output.size() > kParsedBytesPerStep && !command_output.starts_with('$')) {
      CO_ASSIGN_OR_RETURN(run.command_reply,
                          co_await ParseLongReply(parser, command_output, parser_reservation));
      CO_RETURN_IF_ERROR(check_abort());
    } else {
      CO_ASSIGN_OR_RETURN(run.command_reply, parser.Parse(command_output));
    }
  }
}

Task<Result<ReplyView>> ScriptEngine::ParseLongReply(ReplyParser& parser, std::string_view output,
                                                     MemoryReservation& reservation) {
  if (output.size() > kMaxAggregateReplyBytes) {
    co_return MakeError(ErrorCode::kLimitExceeded, "reply to a script exceeds {} bytes",
                        kMaxAggregateReplyBytes);
  }
  // An element has at least one line.
  size_t line_count = 0;
  for (size_t offset = 0; offset < output.size(); offset += kParsedBytesPerStep) {
    line_count += std::ranges::count(output.substr(offset, kParsedBytesPerStep), '\n');
    if (!reservation.TryResize(line_count * kParsedBytesPerElement)) {
      co_return reservation.MakeRetryableError("reply to a script");
    }
    CO_ASSIGN_OR_RETURN(const auto reply,
                        parser.Parse(output.substr(0, offset + kParsedBytesPerStep)));
    if (reply) co_return *reply;
    co_await runtime_.Yield();
  }
  co_return MakeError(ErrorCode::kInternal, "the reply to a script is incomplete");
}

Task<Status> ScriptEngine::ExecuteScriptCommand(const ScriptContext& context, Arguments arguments,
                                                ReplyWriter& reply,
                                                absl::FunctionRef<Status()> check_abort) {
  const Result<const Command*> resolved = commands_.Resolve(arguments);
  if (!resolved) {
    if (resolved.error().code != ErrorCode::kNotFound) {
      co_return MakeUserError("ERR Wrong number of args calling command from script");
    }
    // Valkey's text, followed by the reply that a client would get, without its error code.
    const std::string_view cause = resolved.error().message;
    co_return MakeUserError(fmt::format("ERR Unknown command called from script: {}",
                                        cause.substr(cause.find(' ') + 1)));
  }
  const Command& command = **resolved;
  const bool is_write =
      command.HasFlag(command.handler != nullptr ? CommandFlag::kWrite : CommandTrait::kPublishes);
  if (context.is_read_only && is_write) {
    co_return MakeUserError("ERR Write commands are not allowed from read-only scripts.");
  }
  if (command.handler == nullptr) {
    co_await context.execute_server_command(command, arguments, reply);
    co_return {};
  }
  std::vector<std::string_view> names;
  CO_RETURN_IF_ERROR(AppendKeyNames(command, arguments, names));
  if (context.transaction == nullptr) {
    co_return MakeUserError("ERR Script attempted to access a key, but numkeys is 0");
  }
  std::vector<Key> keys;
  size_t step_bytes = 0;
  for (const std::string_view name : names) {
    if (ComputeSlot(name) != context.transaction->slot()) {
      co_return MakeUserError(
          "ERR Script attempted to access keys that do not hash to the same slot");
    }
    CO_ASSIGN_OR_RETURN(keys.emplace_back(), context.transaction->AddKey(name));
    step_bytes += name.size();
    if (step_bytes < kHashedKeyBytesPerStep) continue;
    step_bytes = 0;
    co_await runtime_.Yield();
    CO_RETURN_IF_ERROR(check_abort());
    CO_RETURN_IF_ERROR(context.transaction->CheckCanCommit());
  }
  if (context.transaction->HasAmbiguousDigest(keys)) {
    CO_RETURN_IF_ERROR(co_await context.transaction->VerifyKeyNames(keys));
  }
  CommandContext command_context{*context.transaction, arguments, keys, reply};
  command_context.check_abort = &check_abort;
  command_context.observer = context.observer;
  co_return co_await ExecuteCommand(command, command_context);
}

std::unique_ptr<LuaInterpreter> ScriptEngine::AcquireInterpreter() {
  if (idle_interpreters_.empty()) return std::make_unique<LuaInterpreter>(runtime_, quota_);
  std::unique_ptr<LuaInterpreter> interpreter = std::move(idle_interpreters_.back());
  idle_interpreters_.pop_back();
  return interpreter;
}

void ScriptEngine::ReleaseInterpreter(std::unique_ptr<LuaInterpreter> interpreter) {
  if (interpreter->IsReusable() && idle_interpreters_.size() < kMaxIdleInterpreterCount) {
    idle_interpreters_.push_back(std::move(interpreter));
  } else if (!interpreter->ContinueClosing()) {
    closing_scope_.Spawn(FinishClosing(runtime_, std::move(interpreter)));
  }
}

}  // namespace pinkv
