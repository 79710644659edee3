include(GoogleTest)

add_custom_target(programs)
add_custom_target(unit_tests)

# Declares the test program <name>_test, which only the unit_tests target builds. Each of its cases
# is the CTest test <name>.<Suite>.<Case>, so that they run in parallel.
function(dyad_add_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPENDS" ${ARGN})
  add_executable(${name}_test EXCLUDE_FROM_ALL ${ARG_SOURCES})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARG_DEPENDS} dyad_test_main)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
  target_compile_options(${name}_test PRIVATE -O0)  # Test bodies compile for longer than they run.
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
                       NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  add_dependencies(unit_tests ${name}_test)
endfunction()

# Declares the library dyad_<name> from the current directory's sources except main.cpp, and its
# test program from the matching directory under tests/unit/.
function(dyad_add_module name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(dyad_${name} STATIC EXCLUDE_FROM_ALL ${sources} ${ARG_SOURCES})
  target_include_directories(dyad_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(dyad_${name} PUBLIC ${ARG_DEPENDS})

  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "^src/" "" directory ${directory})
  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${directory}/*.cpp)
  if(test_sources)
    dyad_add_test(${name} SOURCES ${test_sources} DEPENDS dyad_${name} ${ARG_TEST_DEPENDS})
  endif()
endfunction()

# Declares the program bin/<name> from the current directory's main.cpp.
function(dyad_add_program name)
  cmake_parse_arguments(ARG "" "" "DEPENDS" ${ARGN})
  add_executable(${name} main.cpp)
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDS})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  add_dependencies(programs ${name})
endfunction()
