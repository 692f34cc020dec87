find_package(benchmark REQUIRED)

# One Google Benchmark executable per file, named after it.
file(GLOB micro_sources CONFIGURE_DEPENDS micro/*.cc)
foreach(source IN LISTS micro_sources)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE pinkv_cli simulated_environment benchmark::benchmark_main)
endforeach()
