# Declares the library dyad_sim_<name> from the sources in the subdirectory <name>.
function(dyad_add_simulator_library name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
  add_library(dyad_sim_${name} STATIC EXCLUDE_FROM_ALL ${sources})
  target_include_directories(dyad_sim_${name} PUBLIC ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(dyad_sim_${name} PUBLIC ${ARGN})
endfunction()

dyad_add_simulator_library(runtime dyad_io)
