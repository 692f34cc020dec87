include(GoogleTest)

# The simulated clock, disk and network, shared by the unit tests and the cluster simulator.
file(GLOB environment_sources CONFIGURE_DEPENDS simulation/environment/*.cc)
add_library(simulated_environment STATIC ${environment_sources})
target_include_directories(simulated_environment PUBLIC .)
target_link_libraries(simulated_environment PUBLIC pinkv_io)

# One executable per module: tests/unit/log/*.cc becomes log_test.
foreach(module IN LISTS PINKV_MODULES ITEMS bench)
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cc)
  if(sources)
    add_executable(${module}_test ${sources})
    target_link_libraries(${module}_test PRIVATE
        pinkv_${module} simulated_environment GTest::gmock GTest::gtest_main)
    gtest_discover_tests(${module}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
  endif()
endforeach()
add_dependencies(cli_test pinkv)

add_subdirectory(simulation)
add_subdirectory(fuzz)
add_subdirectory(model)
