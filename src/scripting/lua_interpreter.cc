#include "scripting/lua_interpreter.h"

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "scripting/lua_libraries.h"

namespace pinkv {
namespace {

// A heap of this size is not charged to the quota, and is kept for later scripts.
constexpr size_t kBaseHeapBytes = 512 * kKiB;
// One instruction can traverse the largest string or table, so steps shorten as that grows.
constexpr size_t kMaxTraversedBytesPerStep = 256 * kMiB;

// The message handler of a script. Returns the error reply, with the script's line.
int FormatScriptError(lua_State* state) {
  if (!PushFieldOfType(state, "err", LUA_TSTRING)) {
    const char* message = lua_isnil(state, -1) ? "nil" : lua_tostring(state, -1);
    lua_pushfstring(state, "ERR %s", message != nullptr ? message : "unknown error");
  }
  lua_Debug frame;
  for (int level = 1; level <= 3 && lua_getstack(state, level, &frame) != 0; ++level) {
    lua_getinfo(state, "Sl", &frame);
    if (frame.source[0] != '@') continue;
    lua_pushfstring(state, " script: on %s:%d.", frame.source, frame.currentline);
    lua_concat(state, 2);
    break;
  }
  return 1;
}

// The registry caches compiled scripts by digest.
void PushCompiledScript(lua_State* state, const ScriptRun& run) {
  PushString(state, run.digest);
  lua_rawget(state, LUA_REGISTRYINDEX);
  if (lua_isfunction(state, -1)) return;
  lua_pop(state, 1);
  const bool is_bytecode = run.code.starts_with(LUA_SIGNATURE[0]);
  if (is_bytecode ||
      luaL_loadbuffer(state, run.code.data(), run.code.size(), "@user_script") != 0) {
    lua_pushfstring(state, "ERR Error compiling script (new function): %s",
                    is_bytecode ? "bytecode is not accepted" : lua_tostring(state, -1));
    lua_error(state);
  }
  PushString(state, run.digest);
  lua_pushvalue(state, -2);
  lua_rawset(state, LUA_REGISTRYINDEX);
}

}  // namespace

LuaInterpreter::LuaInterpreter(MemoryQuota& quota)
    : reservation_(quota), fiber_([this] { RunScript(); }) {
  state_ = lua_newstate(Reallocate, this);
  PINKV_CHECK(state_ != nullptr, "cannot allocate a Lua state");
}

LuaInterpreter::~LuaInterpreter() { lua_close(state_); }

Result<LuaInterpreter::Event> LuaInterpreter::Resume(ScriptRun& run) {
  run_ = &run;
  fiber_.Resume();
  RETURN_IF_ERROR(memory_status_);
  return event_;
}

bool LuaInterpreter::IsReusable() const {
  return is_sandbox_intact_ && peak_heap_bytes_ <= kBaseHeapBytes;
}

LuaInterpreter& LuaInterpreter::FromState(lua_State* state) {
  void* interpreter = nullptr;
  lua_getallocf(state, &interpreter);
  return *static_cast<LuaInterpreter*>(interpreter);
}

void LuaInterpreter::Suspend(Event event) {
  event_ = event;
  if (event == Event::kPreempted) work_ = 0;
  fiber_.Suspend();
}

void* LuaInterpreter::Reallocate(void* interpreter, void* block, size_t old_size, size_t new_size) {
  auto& self = *static_cast<LuaInterpreter*>(interpreter);
  if (new_size > old_size && !self.AdmitGrowth(old_size, new_size)) return nullptr;
  self.heap_bytes_ += new_size - old_size;
  if (new_size > 0) return std::realloc(block, new_size);
  std::free(block);
  return nullptr;
}

bool LuaInterpreter::AdmitGrowth(size_t old_size, size_t new_size) {
  if (new_size > largest_block_bytes_) {
    largest_block_bytes_ = std::min(2 * new_size, kMaxScriptMemoryBytes);
    InstallPreemptionHook();
  }
  const size_t heap_bytes = heap_bytes_ + new_size - old_size;
  if (heap_bytes <= peak_heap_bytes_) return true;
  if (heap_bytes > kMaxScriptMemoryBytes) {
    memory_status_ =
        MakeError(ErrorCode::kLimitExceeded, "script exceeds the memory limit of {} bytes",
                  kMaxScriptMemoryBytes);
  } else if (!reservation_.TryResize(heap_bytes - std::min(heap_bytes, kBaseHeapBytes))) {
    memory_status_ = reservation_.MakeRefusal("script");
  } else {
    peak_heap_bytes_ = heap_bytes;
    return true;
  }
  return defers_memory_errors_;
}

void LuaInterpreter::InstallPreemptionHook() {
  const auto preempt = [](lua_State* state, lua_Debug*) {
    FromState(state).Suspend(Event::kPreempted);
  };
  const size_t instruction_count =
      std::min(kInstructionsPerStep, kMaxTraversedBytesPerStep / largest_block_bytes_);
  lua_sethook(state_, preempt, LUA_MASKCOUNT, static_cast<int>(instruction_count));
}

void LuaInterpreter::RunScript() {
  work_ = 0;
  InstallPreemptionHook();
  if (lua_cpcall(state_, RunProtected, nullptr) != 0) {
    // Only a failure of the message handler leaves a value that is not a string.
    const bool has_message = lua_type(state_, -1) == LUA_TSTRING;
    run_->error_reply = has_message ? lua_tostring(state_, -1) : "ERR unknown error";
  }
  lua_settop(state_, 0);
  event_ = Event::kFinished;
}

int LuaInterpreter::RunProtected(lua_State* state) {
  LuaInterpreter& self = FromState(state);
  const ScriptRun& run = self.run();
  if (!self.is_sandbox_intact_) OpenSandbox(state);
  self.is_sandbox_intact_ = true;
  lua_pushcfunction(state, FormatScriptError);
  PushCompiledScript(state, run);
  if (run.reply == nullptr) return 0;
  SetGlobalArray(state, "KEYS", run.keys);
  SetGlobalArray(state, "ARGV", run.arguments);
  const int status = lua_pcall(state, 0, 1, -2);
  self.is_sandbox_intact_ = IsSandboxIntact(state);
  if (status != 0) return lua_error(state);
  PopAndWriteReply(state, *run.reply);
  return 0;
}

}  // namespace pinkv
