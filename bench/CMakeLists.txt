find_package(benchmark REQUIRED)

# One Google Benchmark executable per file, named after it.
file(GLOB micro_sources CONFIGURE_DEPENDS micro/*.cc)
foreach(source IN LISTS micro_sources)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE pinkv_cli simulated_environment benchmark::benchmark_main)
endforeach()

# The load generator. It uses the client side of RESP and nothing of the server.
file(GLOB load_sources CONFIGURE_DEPENDS load/*.cc)
list(FILTER load_sources EXCLUDE REGEX "/main\\.cc$")
add_library(pinkv_bench STATIC ${load_sources})
target_include_directories(pinkv_bench PUBLIC .)
target_link_libraries(pinkv_bench PUBLIC pinkv_redis pinkv_runtime)

add_executable(pinkv-bench load/main.cc)
target_link_libraries(pinkv-bench PRIVATE pinkv_bench)
install_program(pinkv-bench pinkv_bench load/main.cc)
