// The globals of a script.
//
// Scripts share a Lua state, but reach its tables only through views: empty tables whose metatables
// forward reads and refuse writes. A raw write lands in the view, where IsSandboxIntact finds it.
#include "scripting/lua_libraries.h"

extern "C" int luaopen_bit(lua_State* state);
extern "C" int luaopen_cjson(lua_State* state);

namespace pinkv {
namespace {

constexpr const char* kGlobalsRegistryKey = "globals";
constexpr const char* kViewsRegistryKey = "views";

// Wraps the C functions whose time or memory the heap size does not bound. Returns the permitted
// globals, the list of views, and the view of the globals.
constexpr std::string_view kSandboxSource = R"lua(
local call_with_deferred_memory_errors = ...
local error, gcinfo, ipairs, loadstring, next, pcall, rawget, setmetatable, tostring, type =
      error, gcinfo, ipairs, loadstring, next, pcall, rawget, setmetatable, tostring, type
local rep, sort, encode, decode = string.rep, table.sort, cjson.encode, cjson.decode
local max_text_bytes = 4 * 1024 * 1024

local function check_text_size(size)
  if size > max_text_bytes then error('text exceeds ' .. max_text_bytes .. ' bytes', 0) end
  return size
end

local function add_json_size(size, value, depth)
  if type(value) == 'string' then size = size + #value end
  if type(value) == 'table' then
    if depth > 1000 then error('Cannot serialise, excessive nesting (1001)', 0) end
    for key, element in next, value do
      size = add_json_size(add_json_size(size, key, depth + 1), element, depth + 1)
    end
  end
  return check_text_size(size + (type(value) == 'number' and 8 or 2))
end

function string.rep(text, count) return rep(text, text == '' and 0 or count) end
function table.sort(array, is_less)
  if is_less == nil then return sort(array, function(left, right) return left < right end) end
  return sort(array, function(left, right) return is_less(left, right) end)
end
string.dump, string.gfind, table.foreach, table.foreachi = nil
getmetatable('').__metatable = false
cjson = {
  null = cjson.null,
  encode = function(value)
    add_json_size(0, value, 1)
    return encode(value)
  end,
  decode = function(text)
    if type(text) == 'string' then check_text_size(#text) end
    return call_with_deferred_memory_errors(decode, text)
  end,
}

local function unwrap_error(succeeded, ...)
  local result = ...
  if not succeeded and type(result) == 'table' and type(rawget(result, 'err')) == 'string' then
    return false, result.err
  end
  return succeeded, ...
end

local globals, views = {}, {}
function globals.pcall(...) return unwrap_error(pcall(...)) end
function globals.collectgarbage(option) return option == 'count' and gcinfo() or 0 end
function globals.loadstring(text, name)
  if type(text) ~= 'string' or text:byte() == 27 then return nil, 'only source text is accepted' end
  check_text_size(#text)
  return loadstring(text, name)
end

local function refuse_write() error('Attempt to modify a readonly table', 2) end
local function create_view(target)
  local view = setmetatable({}, {__index = target, __newindex = refuse_write, __metatable = false})
  views[#views + 1] = view
  return view
end

for _, name in ipairs{'_VERSION', 'assert', 'error', 'gcinfo', 'getmetatable', 'ipairs', 'next',
                      'pairs', 'rawequal', 'rawget', 'rawset', 'select', 'setmetatable',
                      'tonumber', 'tostring', 'type', 'unpack', 'xpcall'} do
  globals[name] = _G[name]
end
for _, name in ipairs{'bit', 'cjson', 'math', 'redis', 'string', 'table'} do
  globals[name] = create_view(_G[name])
end
globals.server = globals.redis
globals._G = create_view(globals)
setmetatable(globals, {__index = function(_, name)
  error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
end})
return globals, views, globals._G
)lua";

// cjson.decode leaks its scratch buffer if an allocation raises an error.
int CallWithDeferredMemoryErrors(lua_State* state) {
  LuaInterpreter& interpreter = LuaInterpreter::FromState(state);
  interpreter.set_defers_memory_errors(true);
  const int status = lua_pcall(state, lua_gettop(state) - 1, 1, 0);
  interpreter.set_defers_memory_errors(false);
  interpreter.AddWork(lua_gc(state, LUA_GCCOUNT, 0) / 8);
  return status == 0 ? 1 : lua_error(state);
}

// Lua's own generator is the C library's, which the whole process shares.
int GenerateRandomNumber(lua_State* state) {
  std::minstd_rand& random = LuaInterpreter::FromState(state).run().random;
  const int argument_count = lua_gettop(state);
  if (argument_count == 0) {
    lua_pushnumber(state, std::uniform_real_distribution()(random));
    return 1;
  }
  if (argument_count > 2) return luaL_error(state, "wrong number of arguments");
  const int minimum = argument_count == 2 ? luaL_checkint(state, 1) : 1;
  const int maximum = luaL_checkint(state, argument_count);
  luaL_argcheck(state, minimum <= maximum, argument_count, "interval is empty");
  lua_pushinteger(state, std::uniform_int_distribution(minimum, maximum)(random));
  return 1;
}

int SetRandomSeed(lua_State* state) {
  LuaInterpreter::FromState(state).run().random.seed(luaL_checkint(state, 1));
  return 0;
}

// Calls the C function in upvalue 1, unless an integer after the first argument is so extreme that
// the function would overflow or loop for seconds. The last kValueCount arguments may be anything.
template <int kValueCount>
int CallWithCheckedIntegers(lua_State* state) {
  for (int index = 2; index <= lua_gettop(state) - kValueCount; ++index) {
    const double value = lua_tonumber(state, index);
    luaL_argcheck(state, value >= -1024 && value <= (1 << 30), index, "out of range");
  }
  return lua_tocfunction(state, lua_upvalueindex(1))(state);
}

// The replaced function becomes upvalue 1 of `replacement`.
void ReplaceFunction(lua_State* state, const char* library, const char* name,
                     lua_CFunction replacement) {
  lua_getglobal(state, library);
  lua_getfield(state, -1, name);
  lua_pushcclosure(state, replacement, 1);
  lua_setfield(state, -2, name);
  lua_pop(state, 1);
}

}  // namespace

void OpenSandbox(lua_State* state) {
  constexpr luaL_Reg kLibraries[] = {{"_G", luaopen_base},   {"table", luaopen_table},
                                     {"math", luaopen_math}, {"string", luaopen_string},
                                     {"bit", luaopen_bit},   {"cjson", luaopen_cjson}};
  for (const luaL_Reg& library : kLibraries) {
    lua_pushcfunction(state, library.func);
    lua_call(state, 0, 1);
    lua_setglobal(state, library.name);
  }
  OpenServerLibrary(state);
  OpenPatternFunctions(state);
  ReplaceFunction(state, "math", "random", GenerateRandomNumber);
  ReplaceFunction(state, "math", "randomseed", SetRandomSeed);
  ReplaceFunction(state, "_G", "unpack", CallWithCheckedIntegers<0>);
  ReplaceFunction(state, "bit", "tohex", CallWithCheckedIntegers<0>);
  ReplaceFunction(state, "table", "insert", CallWithCheckedIntegers<1>);

  if (luaL_loadbuffer(state, kSandboxSource.data(), kSandboxSource.size(), "=sandbox") != 0) {
    lua_error(state);
  }
  lua_pushcfunction(state, CallWithDeferredMemoryErrors);
  lua_call(state, 1, 3);
  lua_replace(state, LUA_GLOBALSINDEX);
  lua_setfield(state, LUA_REGISTRYINDEX, kViewsRegistryKey);
  lua_setfield(state, LUA_REGISTRYINDEX, kGlobalsRegistryKey);
}

bool IsSandboxIntact(lua_State* state) {
  lua_getfield(state, LUA_REGISTRYINDEX, kViewsRegistryKey);
  const int views = lua_gettop(state);
  bool is_intact = true;
  for (auto index = static_cast<int>(lua_objlen(state, views)); index > 0; --index) {
    lua_rawgeti(state, views, index);
    lua_pushnil(state);
    is_intact &= lua_next(state, -2) == 0;
    lua_settop(state, views);
  }
  lua_pop(state, 1);
  return is_intact;
}

void SetGlobalArray(lua_State* state, const char* name, std::span<const std::string_view> strings) {
  LuaInterpreter& interpreter = LuaInterpreter::FromState(state);
  lua_getfield(state, LUA_REGISTRYINDEX, kGlobalsRegistryKey);
  lua_createtable(state, static_cast<int>(strings.size()), 0);
  for (int index = 0; const std::string_view text : strings) {
    PushString(state, text);
    lua_rawseti(state, -2, ++index);
    interpreter.AddWork(8);
  }
  lua_setfield(state, -2, name);
  lua_pop(state, 1);
}

}  // namespace pinkv
