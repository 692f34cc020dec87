cmake_minimum_required(VERSION 3.25)
project(pinkv VERSION 0.6.0 LANGUAGES CXX)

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
set(ABSEIL_ARCHIVES raw_hash_set hash city low_level_hash time time_zone civil_time strings
    strings_internal int128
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

# Builds src/`directory` as a library that is named after the last path component. The remaining
# arguments are the directories whose headers it may include, with their own dependencies.
function(add_module directory)
  cmake_path(GET directory FILENAME name)
  file(GLOB sources CONFIGURE_DEPENDS src/${directory}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  list(TRANSFORM ARGN REPLACE "^(.*/)?(.+)$" "pinkv_\\2" OUTPUT_VARIABLE libraries)
  add_library(pinkv_${name} STATIC ${sources})
  target_link_libraries(pinkv_${name} PUBLIC ${libraries} pinkv_dependencies)
endfunction()

add_module(base)
add_module(runtime/async base)
add_module(runtime/posix runtime/async)
add_module(runtime/pacing runtime/async)
add_module(runtime/security runtime/async)
add_module(runtime/objects runtime/posix)
add_module(runtime/poll runtime/posix)
add_module(runtime/uring runtime/posix runtime/pacing)
add_module(storage/files runtime/pacing)
add_module(storage/retention storage/files)
add_module(storage/log storage/retention)
add_module(storage/keys storage/log)
add_module(storage/range storage/log)
add_module(storage/store storage/keys storage/range)
add_module(cluster/rpc runtime/security)
add_module(cluster/metadata runtime/posix cluster/rpc)
add_module(cluster/transfer cluster/rpc storage/store)
add_module(cluster/subscription storage/store)
add_module(cluster/membership cluster/metadata cluster/transfer)
add_module(cluster/clock cluster/membership)
add_module(cluster/peer_reads cluster/membership)
add_module(cluster/sync cluster/membership)
add_module(cluster/replication cluster/sync)
add_module(cluster/election cluster/replication)
add_module(cluster/placement cluster/election)
add_module(cluster/repair cluster/election)
add_module(cluster/migration cluster/clock cluster/election cluster/subscription)
add_module(streaming/archive cluster/migration runtime/objects)
add_module(streaming/archiver streaming/archive)
add_module(server/resp runtime/security)
add_module(server/commands server/resp storage/store)
add_module(streaming/changes streaming/archive server/commands)
add_module(server/scripting server/commands)
add_module(server/pubsub server/commands)
add_module(server/execution server/commands cluster/migration)
add_module(server/connection server/execution server/pubsub server/scripting)
add_module(tools/redis server/resp)
add_module(server/following server/connection)
add_module(tools/feed streaming/changes tools/redis)
add_module(tools/backup streaming/archiver)
add_module(tools/ingest tools/backup server/following)
add_module(tools/import tools/ingest tools/redis server/commands)
add_module(tools/salvage tools/backup)
add_module(node/loops tools/salvage tools/ingest)
add_module(node/admin cluster/placement node/loops)
add_module(node/standby streaming/changes tools/ingest)
add_module(node/supervision cluster/peer_reads cluster/repair node/admin node/standby)
add_module(tools/cli runtime/poll runtime/uring node/supervision tools/import tools/feed)

add_library(pinkv_runtime INTERFACE)
target_link_libraries(pinkv_runtime INTERFACE pinkv_uring pinkv_poll pinkv_security)
add_library(pinkv_node INTERFACE)
target_link_libraries(pinkv_node INTERFACE pinkv_supervision pinkv_runtime)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(src/base/checksum_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
target_link_libraries(pinkv_transfer PUBLIC liblz4.a)
target_include_directories(pinkv_scripting SYSTEM PRIVATE /usr/include/lua5.1)
target_link_libraries(pinkv_scripting PUBLIC ${LUA_LIBRARIES} libboost_context.a)
# See src/server/scripting/lua_preemption.cc.
foreach(symbol IN ITEMS lua_pushlstring lua_rawgeti lua_rawseti lua_rawset lua_next lua_tonumber
                        lua_tointeger)
  target_link_options(pinkv_scripting INTERFACE
      LINKER:--$<IF:${IS_INSTALLED},export-dynamic-symbol,wrap>=${symbol})
endforeach()

add_executable(pinkv src/tools/cli/main.cc)
target_link_libraries(pinkv PRIVATE pinkv_cli)
install_program(pinkv pinkv_cli src/tools/cli/main.cc src/server/scripting/installed/lua_interposition.cc)

enable_testing()
add_subdirectory(tests)
add_subdirectory(bench)
add_subdirectory(packaging)
