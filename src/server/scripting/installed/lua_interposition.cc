// For shared Lua libraries, does what the linker's --wrap option does for static ones.
//
// The executable defines seven API functions, so the dynamic linker binds the libraries' calls to
// them. That includes liblua's own calls, because Debian does not link it with -Bsymbolic.
#include <dlfcn.h>

#include <cstddef>

#include "base/check.h"

struct lua_State;

namespace {

template <typename Function>
Function* FindOriginal(const char* name) {
  void* address = dlsym(RTLD_NEXT, name);
  PINKV_CHECK(address != nullptr, "the shared Lua library does not define {}", name);
  return reinterpret_cast<Function*>(address);
}

}  // namespace

// The originals are found at startup, because an interrupted script must not hold a lock.
#define PINKV_INTERPOSE(result, name, parameters, arguments)                \
  result __wrap_##name parameters;                                          \
  result name parameters { return __wrap_##name arguments; }                \
  static auto* const original_##name = FindOriginal<decltype(name)>(#name); \
  result __real_##name parameters { return original_##name arguments; }

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" {

PINKV_INTERPOSE(void, lua_pushlstring, (lua_State * state, const char* data, size_t size),
                (state, data, size))
PINKV_INTERPOSE(void, lua_rawgeti, (lua_State * state, int index, int key), (state, index, key))
PINKV_INTERPOSE(void, lua_rawseti, (lua_State * state, int index, int key), (state, index, key))
PINKV_INTERPOSE(void, lua_rawset, (lua_State * state, int index), (state, index))
PINKV_INTERPOSE(int, lua_next, (lua_State * state, int index), (state, index))
PINKV_INTERPOSE(double, lua_tonumber, (lua_State * state, int index), (state, index))
PINKV_INTERPOSE(ptrdiff_t, lua_tointeger, (lua_State * state, int index), (state, index))
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
