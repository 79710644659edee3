add_library(dyad_iscsi_initiator STATIC EXCLUDE_FROM_ALL initiator.cpp)
target_include_directories(dyad_iscsi_initiator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(dyad_iscsi_initiator PUBLIC dyad_iscsi)

add_executable(iscsi_load EXCLUDE_FROM_ALL load.cpp)
target_link_libraries(iscsi_load PRIVATE dyad_history dyad_iscsi_initiator)
set_target_properties(iscsi_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
add_dependencies(unit_tests iscsi_load)

dyad_add_test(iscsi_sim
              SOURCES access_state_test.cpp held_command_test.cpp limited_volume_test.cpp
                      outcome_test.cpp revocation_test.cpp scripted_hosts.cpp simulation_test.cpp
              DEPENDS dyad_iscsi_initiator dyad_sim_campaign)
