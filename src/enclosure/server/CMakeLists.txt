pkg_check_modules(lmdb REQUIRED IMPORTED_TARGET lmdb)

dyad_add_module(enclosure DEPENDS dyad_config dyad_io dyad_link dyad_protocol TEST_DEPENDS dyad_enclosure_client)
target_link_libraries(dyad_enclosure PRIVATE PkgConfig::lmdb)

dyad_add_program(dyad-enclosure DEPENDS CLI11::CLI11 dyad_config dyad_enclosure)
