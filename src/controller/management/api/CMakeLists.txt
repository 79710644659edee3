dyad_add_module(api DEPENDS dyad_backup_stream dyad_config dyad_console dyad_control_plane dyad_declaration
                dyad_io dyad_store_runtime dyad_telemetry dyad_upgrade nlohmann_json::nlohmann_json TEST_DEPENDS dyad_api_client)
target_link_libraries(dyad_api PRIVATE OpenSSL::SSL PkgConfig::httplib)
