file(GLOB harness_sources CONFIGURE_DEPENDS cluster/*.cc checks/*.cc workload/*.cc runner/*.cc)
add_library(simulated_cluster STATIC ${harness_sources})
target_link_libraries(simulated_cluster PUBLIC pinkv_server simulated_environment)

add_executable(pinkv-simulator main.cc)
target_link_libraries(pinkv-simulator PRIVATE simulated_cluster)
