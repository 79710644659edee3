pkg_check_modules(lmdb REQUIRED IMPORTED_TARGET lmdb)

dyad_add_module(enclosure DEPENDS dyad_io dyad_link dyad_protocol
                TEST_DEPENDS dyad_drive_repair dyad_enclosure_client)
target_link_libraries(dyad_enclosure PRIVATE PkgConfig::lmdb)
