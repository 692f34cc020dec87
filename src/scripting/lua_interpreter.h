// One sandboxed Lua 5.1 state, which runs one script at a time in short steps.
//
// Lua raises errors with longjmp, and a suspended script is discarded without unwinding. Code that
// Lua calls therefore keeps no object with a destructor alive across a call into Lua.
#pragma once

#include <random>
#include <string>
#include <vector>

#include "base/memory_quota.h"
#include "resp/reply_parser.h"
#include "resp/reply_writer.h"
#include "scripting/fiber.h"

struct lua_State;

namespace pinkv {

inline constexpr uint64_t kMaxScriptMemoryBytes = 64 * kMiB;

// The inputs of one execution, and what the script and its caller exchange during it.
struct ScriptRun {
  std::string_view digest;
  std::string_view code;
  std::span<const std::string_view> keys;
  std::span<const std::string_view> arguments;
  ReplyWriter* reply = nullptr;  // Null to compile only.
  std::minstd_rand random;

  Protocol command_protocol = Protocol::kResp2;
  std::vector<std::string_view> command;
  std::optional<ReplyView> command_reply;
  std::optional<std::string> error_reply;  // Replaces whatever was written to `reply`.
};

class LuaInterpreter {
 public:
  enum class Event {
    kPreempted,
    kCommand,  // The caller executes run.command and sets run.command_reply.
    kFinished,
  };

  explicit LuaInterpreter(MemoryQuota& quota);
  ~LuaInterpreter();

  // Starts or continues `run`, for about 100 microseconds. After an error, which is a memory limit,
  // the interpreter can only be destroyed.
  Result<Event> Resume(ScriptRun& run);
  // After kFinished: false if the script modified the sandbox or used much memory.
  bool IsReusable() const;

  // ---- For the functions that Lua calls

  static LuaInterpreter& FromState(lua_State* state);
  ScriptRun& run() { return *run_; }
  void Suspend(Event event);
  // Accounts for work outside the virtual machine, in instructions. May suspend.
  void AddWork(size_t instruction_count) {
    work_ += instruction_count;
    if (work_ >= kInstructionsPerStep) Suspend(Event::kPreempted);
  }
  // While set, an allocation past the limit succeeds, and the script fails after its step.
  void set_defers_memory_errors(bool defers) { defers_memory_errors_ = defers; }

 private:
  static constexpr size_t kInstructionsPerStep = 8192;

  static void* Reallocate(void* interpreter, void* block, size_t old_size, size_t new_size);
  static int RunProtected(lua_State* state);
  bool AdmitGrowth(size_t old_size, size_t new_size);
  void InstallPreemptionHook();
  void RunScript();

  MemoryReservation reservation_;
  size_t heap_bytes_ = 0;
  size_t peak_heap_bytes_ = 0;
  size_t largest_block_bytes_ = 32 * kKiB;
  bool defers_memory_errors_ = false;
  Status memory_status_;
  bool is_sandbox_intact_ = false;
  size_t work_ = 0;
  ScriptRun* run_ = nullptr;
  Event event_ = Event::kFinished;
  Fiber fiber_;
  lua_State* state_ = nullptr;
};

}  // namespace pinkv
