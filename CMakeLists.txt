cmake_minimum_required(VERSION 3.25)
project(pinkv VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers)
add_compile_definitions(PINKV_VERSION="${PROJECT_VERSION}")
add_link_options(-fuse-ld=mold -static-libstdc++ -static-libgcc)

find_package(Boost 1.81 REQUIRED)
find_package(GTest REQUIRED)
find_package(Threads REQUIRED)

# Debian's CMake package for Abseil names the shared libraries; the binaries must be relocatable.
set(ABSEIL_ARCHIVES raw_hash_set hash city low_level_hash strings strings_internal int128
    throw_delegate raw_logging_internal)
list(TRANSFORM ABSEIL_ARCHIVES REPLACE "(.+)" "libabsl_\\1.a")

# The executables of the build directory link every library statically, so that they can be copied
# to another machine. Those that are installed link the same objects with shared OpenSSL and Lua.
set(IS_INSTALLED $<BOOL:$<TARGET_PROPERTY:PINKV_IS_INSTALLED>>)
set(OPENSSL_LIBRARIES ssl crypto)
set(LUA_LIBRARIES lua5.1-cjson lua5.1-bitop lua5.1)
foreach(libraries IN ITEMS OPENSSL_LIBRARIES LUA_LIBRARIES)
  list(TRANSFORM ${libraries} REPLACE "(.+)" "$<IF:${IS_INSTALLED},\\1,lib\\1.a>")
endforeach()

# Builds and installs installed/PROGRAM, from the sources after `library`.
function(install_program program library)
  add_executable(${program}-installed ${ARGN})
  target_link_libraries(${program}-installed PRIVATE ${library})
  set_target_properties(${program}-installed PROPERTIES PINKV_IS_INSTALLED ON
      OUTPUT_NAME ${program} RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/installed)
  add_dependencies(${program} ${program}-installed)
  install(TARGETS ${program}-installed)
endfunction()

add_library(pinkv_dependencies INTERFACE)
target_include_directories(pinkv_dependencies INTERFACE src)
target_link_libraries(pinkv_dependencies INTERFACE
    Boost::headers Threads::Threads liburing.a ${OPENSSL_LIBRARIES} ${ABSEIL_ARCHIVES})

# Each module links only the modules before it.
set(PINKV_MODULES base io retention log keys range store rpc metadata transfer replication migration
    backup salvage placement resp commands scripting client admin node cli)
set(previous_library pinkv_dependencies)
foreach(module IN LISTS PINKV_MODULES)
  file(GLOB sources CONFIGURE_DEPENDS src/${module}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  if(sources)
    add_library(pinkv_${module} STATIC ${sources})
    target_link_libraries(pinkv_${module} PUBLIC ${previous_library})
  else()
    add_library(pinkv_${module} INTERFACE)
    target_link_libraries(pinkv_${module} INTERFACE ${previous_library})
  endif()
  set(previous_library pinkv_${module})
endforeach()

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(src/base/checksum_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
target_link_libraries(pinkv_transfer PUBLIC liblz4.a)
target_include_directories(pinkv_scripting SYSTEM PRIVATE /usr/include/lua5.1)
target_link_libraries(pinkv_scripting PUBLIC ${LUA_LIBRARIES} libboost_context.a)
# See src/scripting/lua_preemption.cc.
foreach(symbol IN ITEMS lua_pushlstring lua_rawgeti lua_rawseti lua_rawset lua_next lua_tonumber
                        lua_tointeger)
  target_link_options(pinkv_scripting INTERFACE
      LINKER:--$<IF:${IS_INSTALLED},export-dynamic-symbol,wrap>=${symbol})
endforeach()

add_executable(pinkv src/cli/main.cc)
target_link_libraries(pinkv PRIVATE pinkv_cli)
install_program(pinkv pinkv_cli src/cli/main.cc src/scripting/installed/lua_interposition.cc)

enable_testing()
add_subdirectory(tests)
add_subdirectory(bench)
add_subdirectory(packaging)
