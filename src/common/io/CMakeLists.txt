pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing>=2.3)

dyad_add_module(io DEPENDS dyad_base)
target_link_libraries(dyad_io PRIVATE OpenSSL::Crypto PkgConfig::liburing)
