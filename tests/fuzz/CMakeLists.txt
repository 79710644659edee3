file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/(main|.*_test)\\.cpp$")
add_library(dyad_fuzz STATIC EXCLUDE_FROM_ALL ${sources})
target_include_directories(dyad_fuzz PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(dyad_fuzz PUBLIC dyad_api dyad_config dyad_declaration dyad_enclosure dyad_failover
                      dyad_image dyad_iscsi dyad_journal_stream dyad_nvme
                      dyad_map_support dyad_rebuild dyad_segments dyad_shard dyad_sim_runtime dyad_store_destage
                      dyad_store_support dyad_stripe)

dyad_add_test(fuzz SOURCES fuzz_test.cpp DEPENDS dyad_fuzz)

if(DYAD_SANITIZERS MATCHES "fuzzer-no-link")
  add_executable(dyad-fuzz EXCLUDE_FROM_ALL main.cpp)
  target_link_libraries(dyad-fuzz PRIVATE dyad_fuzz)
  target_link_options(dyad-fuzz PRIVATE -fsanitize=fuzzer)
  set_target_properties(dyad-fuzz PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
endif()
