pkg_check_modules(curl REQUIRED IMPORTED_TARGET libcurl>=7.84)

dyad_add_module(fleet DEPENDS absl::time dyad_api_client dyad_install)
target_link_libraries(dyad_fleet PRIVATE PkgConfig::curl)
