// The environment that scripts see. Everything here may raise a Lua error.
#pragma once

#include <lua.hpp>
#include <string>
#include <string_view>

#include "scripting/lua_interpreter.h"

namespace pinkv {

// Opens the libraries, and replaces the globals with a read-only view of the permitted ones.
void OpenSandbox(lua_State* state);
// False if a script has bypassed a read-only view with a raw write.
bool IsSandboxIntact(lua_State* state);
// Sets a global of the sandbox to an array of `strings`.
void SetGlobalArray(lua_State* state, const char* name, std::span<const std::string_view> strings);

// Defines the global `redis`.
void OpenServerLibrary(lua_State* state);
// Replaces string.find, match, gmatch and gsub with versions that can be preempted.
void OpenPatternFunctions(lua_State* state);

// Valkey's conversions between replies and Lua values.
void PushReply(lua_State* state, ReplyView reply);
void PopAndWriteReply(lua_State* state, ReplyWriter& reply, int depth = 0);

inline void PushString(lua_State* state, std::string_view text) {
  lua_pushlstring(state, text.data(), text.size());
}

// Raises an error unless the value at `index` is a string or a number.
inline std::string_view CheckString(lua_State* state, int index) {
  size_t size = 0;
  const char* data = luaL_checklstring(state, index, &size);
  return {data, size};
}

// Replaces the top value with the table {[field] = value}.
inline void WrapInTable(lua_State* state, const char* field) {
  lua_createtable(state, 0, 1);
  lua_insert(state, -2);
  lua_setfield(state, -2, field);
}

// Pushes `field` of the top value if that is a table and the field has `type`.
inline bool PushFieldOfType(lua_State* state, const char* field, int type) {
  if (!lua_istable(state, -1)) return false;
  lua_pushstring(state, field);
  lua_rawget(state, -2);
  if (lua_type(state, -1) == type) return true;
  lua_pop(state, 1);
  return false;
}

}  // namespace pinkv
