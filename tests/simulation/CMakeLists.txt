file(GLOB harness_sources CONFIGURE_DEPENDS cluster/*.cc checks/*.cc workload/*.cc runner/*.cc)
add_library(simulated_cluster STATIC ${harness_sources})
target_link_libraries(simulated_cluster PUBLIC pinkv_node pinkv_feed simulated_environment)

add_executable(pinkv-simulator main.cc)
target_link_libraries(pinkv-simulator PRIVATE simulated_cluster)

add_executable(simulated_scale simulated_scale.cc)
target_link_libraries(simulated_scale PRIVATE simulated_cluster)
add_test(NAME Simulator.ZoneFailsOverInTime COMMAND simulated_scale --nodes 45)

add_executable(simulated_moves simulated_moves.cc)
target_link_libraries(simulated_moves PRIVATE simulated_cluster)
add_test(NAME Simulator.ThrottledMovesDelayNoWriteBy100Ms
    COMMAND simulated_moves migration sync repair --shards 4 --shard-size 40MB --segment-size 4MiB
        --value-size 2000 --rate 1000 --link-megabits 200 --steady-seconds 1)

file(GLOB scenario_sources CONFIGURE_DEPENDS scenarios/*.cc)
add_executable(simulation_test ${scenario_sources})
target_link_libraries(simulation_test PRIVATE simulated_cluster pinkv_import GTest::gmock GTest::gtest_main)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600 LABELS scenario)

add_test(NAME Simulator.FixedSeeds
    COMMAND pinkv-simulator --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/seeds.txt --jobs 12
        --require-coverage)
set_tests_properties(Simulator.FixedSeeds PROPERTIES PROCESSORS 12 COST 1000 TIMEOUT 1800)

# The two runs have different address space layouts, and group the seeds into different workers.
add_test(NAME Simulator.IsDeterministic
    COMMAND sh -exc [[first=$("$0" --seeds 1-12,465,467)
                      second=$("$0" --seeds 1-12,465,467 --jobs 6)
                      test "$first" = "$second"]] $<TARGET_FILE:pinkv-simulator>)
