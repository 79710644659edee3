pkg_check_modules(curl REQUIRED IMPORTED_TARGET libcurl>=7.84)

dyad_add_module(api_client DEPENDS dyad_config dyad_upgrade nlohmann_json::nlohmann_json)
target_link_libraries(dyad_api_client PRIVATE dyad_provision OpenSSL::SSL PkgConfig::curl)
