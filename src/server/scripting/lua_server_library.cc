// The `redis` table, which scripts also see as `server`.
#include <algorithm>
#include <cmath>

#include "base/logging.h"
#include "server/resp/numbers.h"
#include "server/resp/redis_version.h"
#include "server/scripting/lua_libraries.h"
#include "server/scripting/script_cache.h"

namespace pinkv {
namespace {

constexpr size_t kMaxLogMessageBytes = 1024;
enum ScriptLogLevel { kLogDebug, kLogVerbose, kLogNotice, kLogWarning };

int ReturnError(lua_State* state, const char* reply) {
  lua_pushstring(state, reply);
  WrapInTable(state, "err");
  return 1;
}

int RaiseError(lua_State* state, const char* reply) {
  ReturnError(state, reply);
  return lua_error(state);
}

// Lua's own conversion keeps only 14 digits.
void ReplaceNumberWithString(lua_State* state, int index) {
  const double number = lua_tonumber(state, index);
  if (std::abs(number) <= 0x1p62 && number == std::trunc(number)) {
    lua_pushstring(state, fmt::format_int(static_cast<int64_t>(number)).c_str());
  } else {
    DoubleBuffer buffer;
    const std::string_view nan = std::signbit(number) ? "-nan" : "nan";
    PushString(state, std::isnan(number) ? nan : FormatDouble(number, buffer));
  }
  lua_replace(state, index);
}

int CallCommandProtected(lua_State* state) {
  LuaInterpreter& interpreter = LuaInterpreter::FromState(state);
  ScriptRun& run = interpreter.run();
  if (lua_gettop(state) == 0) {
    return ReturnError(state, "ERR Please specify at least one argument for this call");
  }
  run.command.clear();
  for (int index = 1; index <= lua_gettop(state); ++index) {
    if (lua_type(state, index) == LUA_TNUMBER) ReplaceNumberWithString(state, index);
    if (lua_type(state, index) != LUA_TSTRING) {
      return ReturnError(state, "ERR Command arguments must be strings or integers");
    }
    run.command.push_back(CheckString(state, index));
  }
  interpreter.AddWork(128 + 8 * run.command.size());
  interpreter.Suspend(LuaInterpreter::Event::kCommand);
  // The command has run, so its arguments must not leave the stack too full for the reply.
  lua_settop(state, 0);
  PushReply(state, *run.command_reply);
  return 1;
}

int CallCommand(lua_State* state) {
  CallCommandProtected(state);
  if (!PushFieldOfType(state, "err", LUA_TSTRING)) return 1;
  lua_pop(state, 1);
  return lua_error(state);
}

bool HasOneStringArgument(lua_State* state) {
  return lua_gettop(state) == 1 && lua_type(state, 1) == LUA_TSTRING;
}

int CreateErrorReply(lua_State* state) {
  if (!HasOneStringArgument(state))
    return ReturnError(state, "ERR wrong number or type of arguments");
  std::string_view message = GetLineText(state, 1);
  if (message.starts_with('-')) message.remove_prefix(1);
  const size_t separator = message.find(' ');
  const bool has_code = separator != std::string_view::npos;
  PushString(state, has_code ? message.substr(0, separator + 1) : "ERR ");
  if (has_code) message.remove_prefix(separator + 1);
  message.remove_prefix(std::min(message.find_first_not_of("\r\n"), message.size()));
  PushString(state, TrimTrailingLineEnds(message));
  lua_concat(state, 2);
  WrapInTable(state, "err");
  return 1;
}

int CreateStatusReply(lua_State* state) {
  if (!HasOneStringArgument(state))
    return ReturnError(state, "ERR wrong number or type of arguments");
  WrapInTable(state, "ok");
  return 1;
}

int ComputeSha1Hex(lua_State* state) {
  if (lua_gettop(state) != 1) return RaiseError(state, "ERR wrong number of arguments");
  const std::string_view text = lua_isstring(state, 1) != 0 ? CheckString(state, 1) : "";
  LuaInterpreter& interpreter = LuaInterpreter::FromState(state);
  interpreter.BeginNativeSection();
  const ScriptDigest digest =
      ComputeScriptDigest(text, [&](size_t byte_count) { interpreter.AddWork(byte_count / 8); });
  interpreter.EndNativeSection();
  lua_pushlstring(state, digest.data(), digest.size());
  return 1;
}

int WriteLogMessage(lua_State* state) {
  if (lua_gettop(state) < 2) {
    return RaiseError(state, "ERR server.log() requires two arguments or more.");
  }
  if (lua_isnumber(state, 1) == 0) {
    return RaiseError(state, "ERR First argument must be a number (log level).");
  }
  const lua_Integer level = lua_tointeger(state, 1);
  if (level < kLogDebug || level > kLogWarning) return RaiseError(state, "ERR Invalid log level.");
  if (level < kLogNotice) return 0;
  luaL_Buffer buffer;
  const int argument_count = lua_gettop(state);
  luaL_buffinit(state, &buffer);
  for (int index = 2; index <= argument_count; ++index) {
    if (lua_isstring(state, index) == 0) continue;
    if (index > 2) luaL_addstring(&buffer, " ");
    const std::string_view text = CheckString(state, index).substr(0, kMaxLogMessageBytes);
    luaL_addlstring(&buffer, text.data(), text.size());
  }
  luaL_pushresult(&buffer);
  const std::string_view message = CheckString(state, -1).substr(0, kMaxLogMessageBytes);
  level == kLogWarning ? LogWarning("script: {:?}", message) : LogInfo("script: {:?}", message);
  LuaInterpreter::FromState(state).AddWork(1024);
  return 0;
}

int SetCommandProtocol(lua_State* state) {
  if (lua_gettop(state) != 1)
    return RaiseError(state, "ERR server.setresp() requires one argument.");
  const lua_Integer version = lua_tointeger(state, 1);
  if (version != 2 && version != 3) return RaiseError(state, "ERR RESP version must be 2 or 3.");
  LuaInterpreter::FromState(state).run().command_protocol = static_cast<Protocol>(version);
  return 0;
}

// Scripts written for Redis 3.2 to 6 request the replication of effects, which is the only mode.
int ConfirmEffectReplication(lua_State* state) {
  lua_pushboolean(state, 1);
  return 1;
}

}  // namespace

void OpenServerLibrary(lua_State* state) {
  constexpr luaL_Reg kFunctions[] = {{"call", CallWithoutInterrupts<CallCommand>},
                                     {"pcall", CallWithoutInterrupts<CallCommandProtected>},
                                     {"error_reply", CreateErrorReply},
                                     {"status_reply", CreateStatusReply},
                                     {"sha1hex", CallWithoutInterrupts<ComputeSha1Hex>},
                                     {"log", CallWithoutInterrupts<WriteLogMessage>},
                                     {"setresp", CallWithoutInterrupts<SetCommandProtocol>},
                                     {"replicate_commands", ConfirmEffectReplication},
                                     {nullptr, nullptr}};
  luaL_register(state, "redis", kFunctions);
  for (int level = kLogDebug;
       const char* name : {"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"}) {
    lua_pushinteger(state, level++);
    lua_setfield(state, -2, name);
  }
  PushString(state, kCompatibleRedisVersion);
  lua_setfield(state, -2, "REDIS_VERSION");
  lua_pushinteger(state, kCompatibleRedisVersionNumber);
  lua_setfield(state, -2, "REDIS_VERSION_NUM");
  lua_pop(state, 1);
}

}  // namespace pinkv
