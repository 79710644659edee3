set(names dyad-controller dyad-enclosure dyad-portals dyad-supervisor)
foreach(name IN LISTS names)
  set(program ${PROJECT_BINARY_DIR}/${name}.stripped)
  add_custom_command(
    OUTPUT ${program}
    COMMAND ${CMAKE_STRIP} -o ${program} $<TARGET_FILE:${name}>
    DEPENDS ${name}
    VERBATIM)
  list(APPEND programs ${program})
endforeach()
add_custom_command(
  OUTPUT bundled_files.cpp
  COMMAND ${CMAKE_COMMAND} "-DPROGRAMS=${programs}" -DOUTPUT=bundled_files.cpp
          -P ${CMAKE_CURRENT_SOURCE_DIR}/bundle_files.cmake
  DEPENDS ${programs} bundle_files.cmake
  VERBATIM)

dyad_add_program(dyad-firmware)
target_sources(dyad-firmware PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/bundled_files.cpp)
target_include_directories(dyad-firmware PRIVATE ${PROJECT_SOURCE_DIR}/src)
