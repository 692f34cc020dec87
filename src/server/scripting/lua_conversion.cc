// Conversions between replies and Lua values.
#include <cmath>
#include <limits>

#include "server/resp/numbers.h"
#include "server/scripting/lua_libraries.h"

namespace pinkv {
namespace {

constexpr int kStackSlotsPerLevel = 4;
constexpr size_t kWorkPerElement = 8;

void PushAggregate(lua_State* state, ReplyView reply) {
  const ReplyType type = reply.type();
  lua_createtable(state, type == ReplyType::kArray ? static_cast<int>(reply.size()) : 0, 0);
  for (int index = 0; const ReplyView element : reply) {
    PushReply(state, element);
    ++index;
    if (type == ReplyType::kSet) {
      lua_pushboolean(state, 1);
      lua_rawset(state, -3);
    } else if (type != ReplyType::kMap) {
      lua_rawseti(state, -2, index);
    } else if (index % 2 == 0) {
      lua_rawset(state, -3);
    }
  }
  if (type == ReplyType::kSet) WrapInTable(state, "set");
  if (type == ReplyType::kMap) WrapInTable(state, "map");
}

// A number out of range becomes the minimum, as in Valkey on x86-64.
int64_t TruncateToInteger(double number) {
  return std::abs(number) < 0x1p63 ? static_cast<int64_t>(number)
                                   : std::numeric_limits<int64_t>::min();
}

void WriteBoolean(bool value, Protocol script_protocol, ReplyWriter& reply) {
  if (script_protocol == Protocol::kResp2 && !value) return reply.WriteNull();
  if (script_protocol == Protocol::kResp2 || !reply.is_resp3()) return reply.WriteInteger(value);
  reply.WriteEncoded(value ? "#t\r\n" : "#f\r\n");
}

void WriteMapOrSet(lua_State* state, bool is_map, ReplyWriter& reply) {
  size_t count = 0;
  for (lua_pushnil(state); lua_next(state, -2) != 0; lua_pop(state, 1)) ++count;
  is_map ? reply.WriteMapHeader(count) : reply.WriteSetHeader(count);
  for (lua_pushnil(state); lua_next(state, -2) != 0;) {
    lua_pushvalue(state, -2);
    PopAndWriteReply(state, reply);
    is_map ? PopAndWriteReply(state, reply) : lua_pop(state, 1);
  }
}

// An array ends at its first nil.
void WriteArray(lua_State* state, ReplyWriter& reply) {
  int count = 0;
  for (lua_rawgeti(state, -1, 1); !lua_isnil(state, -1); lua_rawgeti(state, -1, ++count + 1)) {
    lua_pop(state, 1);
  }
  lua_pop(state, 1);
  reply.WriteArrayHeader(count);
  for (int index = 1; index <= count; ++index) {
    lua_rawgeti(state, -1, index);
    PopAndWriteReply(state, reply);
  }
}

// Returns false unless the top value is {verbatim_string = {format = "...", string = "..."}}.
bool WriteVerbatimString(lua_State* state, ReplyWriter& reply) {
  const int index = lua_gettop(state);
  bool is_valid = PushFieldOfType(state, "verbatim_string", LUA_TTABLE) &&
                  PushFieldOfType(state, "format", LUA_TSTRING);
  if (is_valid) {
    lua_insert(state, -2);
    is_valid = PushFieldOfType(state, "string", LUA_TSTRING);
  }
  if (is_valid) reply.WriteVerbatimString(CheckString(state, -1), GetLineText(state, -3));
  lua_settop(state, index);
  return is_valid;
}

// May leave a field of the table on the stack.
void WriteTable(lua_State* state, ReplyWriter& reply) {
  if (PushFieldOfType(state, "err", LUA_TSTRING)) {
    return reply.WriteError(TrimTrailingLineEnds(GetLineText(state, -1)));
  }
  if (PushFieldOfType(state, "ok", LUA_TSTRING)) {
    return reply.WriteSimpleString(GetLineText(state, -1));
  }
  if (PushFieldOfType(state, "double", LUA_TNUMBER)) {
    const double number = lua_tonumber(state, -1);
    if (!std::isnan(number)) return reply.WriteDouble(number);
    return reply.is_resp3() ? reply.WriteEncoded(",nan\r\n") : reply.WriteBulkString("nan");
  }
  if (PushFieldOfType(state, "big_number", LUA_TSTRING)) {
    return reply.WriteBigNumber(GetLineText(state, -1));
  }
  if (WriteVerbatimString(state, reply)) return;
  const bool is_map = PushFieldOfType(state, "map", LUA_TTABLE);
  if (is_map || PushFieldOfType(state, "set", LUA_TTABLE)) {
    return WriteMapOrSet(state, is_map, reply);
  }
  WriteArray(state, reply);
}

}  // namespace

void PushReply(lua_State* state, ReplyView reply) {
  LuaInterpreter& interpreter = LuaInterpreter::FromState(state);
  interpreter.AddWork(kWorkPerElement);
  luaL_checkstack(state, kStackSlotsPerLevel, "command reply");
  switch (reply.type()) {
    case ReplyType::kSimpleString:
    case ReplyType::kError:
      PushString(state, reply.text());
      return WrapInTable(state, reply.type() == ReplyType::kError ? "err" : "ok");
    case ReplyType::kInteger:
      return lua_pushnumber(state, static_cast<double>(reply.integer()));
    case ReplyType::kBulkString:
    case ReplyType::kBigNumber:
      return PushString(state, reply.text());
    case ReplyType::kNull:
      if (interpreter.run().command_protocol == Protocol::kResp3) return lua_pushnil(state);
      return lua_pushboolean(state, 0);
    case ReplyType::kDouble:
      lua_pushnumber(state, ParseSaturatingDouble(reply.text()).value_or(NAN));
      return WrapInTable(state, "double");
    case ReplyType::kBoolean:
      return lua_pushboolean(state, static_cast<int>(reply.integer()));
    case ReplyType::kArray:
    case ReplyType::kMap:
    case ReplyType::kSet:
    case ReplyType::kPush:
      return PushAggregate(state, reply);
  }
}

void PopAndWriteReply(lua_State* state, ReplyWriter& reply) {
  LuaInterpreter& interpreter = LuaInterpreter::FromState(state);
  // About 8,000 levels. Valkey puts an error at that depth of the reply.
  if (lua_checkstack(state, kStackSlotsPerLevel) == 0) {
    interpreter.ExceedLimit("reached lua stack limit");
  }
  const int index = lua_gettop(state);
  const size_t initial_size = reply.size();
  switch (lua_type(state, index)) {
    case LUA_TSTRING:
      reply.WriteBulkString(CheckString(state, index));
      break;
    case LUA_TNUMBER:
      reply.WriteInteger(TruncateToInteger(lua_tonumber(state, index)));
      break;
    case LUA_TBOOLEAN:
      WriteBoolean(lua_toboolean(state, index) != 0, interpreter.run().command_protocol, reply);
      break;
    case LUA_TTABLE:
      WriteTable(state, reply);
      break;
    default:
      reply.WriteNull();
  }
  lua_settop(state, index - 1);
  // The caller of Resume checks the size of the reply after each step.
  interpreter.AddWork(kWorkPerElement + (reply.size() - initial_size) / 32);
}

}  // namespace pinkv
