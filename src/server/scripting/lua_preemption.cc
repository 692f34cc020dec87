// Preemption points inside Lua's C libraries, which the instruction hook does not see.
//
// Their long loops all call one of these API functions: to flush 8 KiB of a string buffer, to
// convert an argument to a number, or to read or write a table element. The linker's --wrap option,
// in CMakeLists.txt, redirects the calls here; with shared libraries,
// installed/lua_interposition.cc does. A state is consistent between API calls, so it can be closed
// while one is suspended.
#include "server/scripting/lua_libraries.h"

namespace {

constexpr size_t kWorkPerElement = 4;
constexpr size_t kBytesPerWork = 8;

void AddWork(lua_State* state, size_t instruction_count) {
  pinkv::LuaInterpreter::FromState(state).AddWork(instruction_count);
}

// One call of math.max can parse the same long string thousands of times.
void AddConversionWork(lua_State* state, int index) {
  if (lua_type(state, index) != LUA_TSTRING) return;
  AddWork(state, 1 + lua_objlen(state, index) / kBytesPerWork);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" {

decltype(lua_pushlstring) __real_lua_pushlstring;
decltype(lua_rawgeti) __real_lua_rawgeti;
decltype(lua_rawseti) __real_lua_rawseti;
decltype(lua_rawset) __real_lua_rawset;
decltype(lua_next) __real_lua_next;
decltype(lua_tonumber) __real_lua_tonumber;
decltype(lua_tointeger) __real_lua_tointeger;

void __wrap_lua_pushlstring(lua_State* state, const char* data, size_t size) {
  AddWork(state, 1 + size / kBytesPerWork);
  __real_lua_pushlstring(state, data, size);
}

void __wrap_lua_rawgeti(lua_State* state, int table_index, int key) {
  AddWork(state, kWorkPerElement);
  __real_lua_rawgeti(state, table_index, key);
}

void __wrap_lua_rawseti(lua_State* state, int table_index, int key) {
  AddWork(state, kWorkPerElement);
  __real_lua_rawseti(state, table_index, key);
}

// The rehash of a table whose keys collide takes quadratic time.
void __wrap_lua_rawset(lua_State* state, int table_index) {
  auto& interpreter = pinkv::LuaInterpreter::FromState(state);
  const bool was_interruptible = interpreter.SetInterruptible(true);
  __real_lua_rawset(state, table_index);
  interpreter.SetInterruptible(was_interruptible);
}

int __wrap_lua_next(lua_State* state, int table_index) {
  AddWork(state, kWorkPerElement);
  return __real_lua_next(state, table_index);
}

lua_Number __wrap_lua_tonumber(lua_State* state, int index) {
  AddConversionWork(state, index);
  return __real_lua_tonumber(state, index);
}

lua_Integer __wrap_lua_tointeger(lua_State* state, int index) {
  AddConversionWork(state, index);
  return __real_lua_tointeger(state, index);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
