pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

dyad_add_module(store_format DEPENDS dyad_format)
target_link_libraries(dyad_store_format PRIVATE PkgConfig::xxhash)
