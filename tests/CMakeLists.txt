include(GoogleTest)

# The simulated clock, disk and network, shared by the unit tests and the cluster simulator.
file(GLOB environment_sources CONFIGURE_DEPENDS simulation/environment/*.cc)
add_library(simulated_environment STATIC ${environment_sources})
target_include_directories(simulated_environment PUBLIC .)
target_link_libraries(simulated_environment PUBLIC pinkv_runtime)

# One executable per directory: tests/unit/storage/log/*.cc becomes log_test, which links pinkv_log.
file(GLOB_RECURSE unit_sources CONFIGURE_DEPENDS unit/*.cc)
list(TRANSFORM unit_sources REPLACE "/[^/]+$" "" OUTPUT_VARIABLE unit_directories)
list(REMOVE_DUPLICATES unit_directories)
foreach(directory IN LISTS unit_directories)
  cmake_path(GET directory FILENAME module)
  file(GLOB sources ${directory}/*.cc)
  add_executable(${module}_test ${sources})
  target_link_libraries(${module}_test PRIVATE
      pinkv_${module} simulated_environment GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${module}_test DISCOVERY_MODE PRE_TEST TEST_FILTER "-LocalClusterTest.*"
      PROPERTIES TIMEOUT 600)
endforeach()
# These run real processes against real timeouts, so they must not share the disk with other tests.
gtest_discover_tests(cli_test DISCOVERY_MODE PRE_TEST TEST_FILTER "LocalClusterTest.*"
    PROPERTIES TIMEOUT 600 RUN_SERIAL TRUE)
add_dependencies(cli_test pinkv)

add_subdirectory(simulation)
add_subdirectory(fuzz)
add_subdirectory(model)
