# Other presets only list these sources in compile_commands.json, for the linter.
add_library(fuzz_support OBJECT EXCLUDE_FROM_ALL constant_checksum.cc fuzz_cluster.cc mutation.cc)
target_link_libraries(fuzz_support PUBLIC simulated_cluster)
target_link_options(fuzz_support PUBLIC -fsanitize=fuzzer
    LINKER:--wrap=_ZN5pinkv15ComputeChecksumESt17basic_string_viewIcSt11char_traitsIcEEm)
add_custom_target(fuzzers)

function(add_fuzzer name run_count)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cc)
  target_link_libraries(${name} PRIVATE fuzz_support)
  add_dependencies(fuzzers ${name})
  if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
    add_test(NAME Fuzz.${name}
        COMMAND ${name} -seed=1 -runs=${run_count} -max_len=512 -len_control=0 -timeout=120)
  endif()
endfunction()

add_fuzzer(archive_fuzzer 20000)
add_fuzzer(change_fuzzer 200000)
add_fuzzer(command_fuzzer 2000)
add_fuzzer(etcd_record_fuzzer 20000)
add_fuzzer(file_fuzzer 3000)
add_fuzzer(hyper_log_log_fuzzer 5000)
add_fuzzer(lua_library_fuzzer 20000)
add_fuzzer(peer_fuzzer 400)
add_fuzzer(range_block_fuzzer 200000)
add_fuzzer(record_fuzzer 200000)
add_fuzzer(request_parser_fuzzer 200000)
add_fuzzer(stream_payload_fuzzer 2000)
