file(GLOB assets CONFIGURE_DEPENDS assets/*)
add_custom_command(
  OUTPUT asset_table.inc
  COMMAND ${CMAKE_COMMAND} "-DASSETS=${assets}" -P ${CMAKE_CURRENT_SOURCE_DIR}/embed_assets.cmake
  DEPENDS ${assets} embed_assets.cmake
  VERBATIM)

dyad_add_module(console SOURCES asset_table.inc)
target_include_directories(dyad_console PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
