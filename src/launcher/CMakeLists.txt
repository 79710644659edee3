set(controller ${PROJECT_BINARY_DIR}/dyad-controller.stripped)
add_custom_command(
  OUTPUT bundled_files.cpp ${controller}
  COMMAND ${CMAKE_STRIP} -o ${controller} $<TARGET_FILE:dyad-controller>
  COMMAND ${CMAKE_COMMAND} -DPROGRAM=${controller} -DOUTPUT=bundled_files.cpp
          -P ${CMAKE_CURRENT_SOURCE_DIR}/bundle_files.cmake
  DEPENDS dyad-controller bundle_files.cmake
  VERBATIM)

dyad_add_program(dyad-firmware)
target_sources(dyad-firmware PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/bundled_files.cpp)
target_include_directories(dyad-firmware PRIVATE ${PROJECT_SOURCE_DIR}/src)
