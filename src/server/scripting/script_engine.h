// Runs the Lua scripts of one port. Scripts on different keys interleave, each in an interpreter of
// its own. A script's commands execute in one transaction, so only their effects are logged.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "server/commands/command_table.h"
#include "server/resp/reply_parser.h"
#include "server/scripting/script_cache.h"

namespace pinkv {

inline constexpr Duration kScriptTimeout = 5s;

class LuaInterpreter;
struct ScriptRun;

struct ScriptContext {
  Transaction* transaction = nullptr;  // Null if the script may use no key.
  // That of an enclosing MULTI block. Its abort also ends a script without keys.
  const Transaction* exec_transaction = nullptr;
  Arguments key_names;
  Arguments arguments;
  bool is_read_only = false;
  ReplyWriter& reply;
  // Writes the reply of a command that has no data handler.
  absl::FunctionRef<Task<>(const Command&, Arguments, ReplyWriter&)> execute_server_command;
  CommandObserver* observer = nullptr;
};

class ScriptEngine {
 public:
  // An abandoned script must finish its instruction, which can take seconds. It does so in
  // `closing_scope`, which `quota` outlives. If that is null, the destructor does the rest at once.
  ScriptEngine(Runtime& runtime, const CommandTable& commands, MemoryQuota& quota,
               TaskScope* closing_scope = nullptr);
  ~ScriptEngine();

  ScriptCache& cache() { return cache_; }
  // Compiles `source` and adds it to `cache`. Invalid source is a user error.
  Task<Result<std::shared_ptr<const Script>>> Load(std::string_view source, ScriptCache& cache);
  // Has the contract of ExecuteCommand. A Lua error is a reply, and keeps the earlier writes. A
  // limit or KillRunningScripts is a failure, which pcall cannot catch.
  Task<Status> Execute(const Script& script, ScriptContext context);
  bool has_running_script() const { return running_count_ > 0; }
  void KillRunningScripts() { ++kill_count_; }

 private:
  // `context` is null if `run` only compiles.
  Task<Status> RunToCompletion(ScriptRun& run, const ScriptContext* context);
  // Fails with a user error if the command is refused.
  Task<Status> ExecuteScriptCommand(const ScriptContext& context, Arguments arguments,
                                    ReplyWriter& reply, absl::FunctionRef<Status()> check_abort);
  // Parses `output` in steps, and charges the result to `reservation`.
  Task<Result<ReplyView>> ParseLongReply(ReplyParser& parser, std::string_view output,
                                         MemoryReservation& reservation);
  std::unique_ptr<LuaInterpreter> AcquireInterpreter();
  // Keeps it for a later script, or closes it in steps.
  void ReleaseInterpreter(std::unique_ptr<LuaInterpreter> interpreter);

  Runtime& runtime_;
  const CommandTable& commands_;
  MemoryQuota& quota_;
  ScriptCache cache_;
  Semaphore interpreter_permits_;
  std::vector<std::unique_ptr<LuaInterpreter>> idle_interpreters_;
  size_t running_count_ = 0;
  uint64_t kill_count_ = 0;
  TaskScope scope_{runtime_};
  TaskScope& closing_scope_;
};

}  // namespace pinkv
