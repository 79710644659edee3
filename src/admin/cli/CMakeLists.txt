dyad_add_module(cli DEPENDS
                CLI11::CLI11
                dyad_api_client
                dyad_backup_stream
                dyad_console
                dyad_declaration
                dyad_fleet
                dyad_install
                dyad_telemetry
                dyad_upgrade
                dyad_config)
target_link_libraries(dyad_cli PRIVATE PkgConfig::httplib)

set(connect_options_path ${PROJECT_SOURCE_DIR}/host-settings/nvme-connect-options)
file(STRINGS ${connect_options_path} connect_options)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${connect_options_path})
set_property(SOURCE connect_command.cpp
             PROPERTY COMPILE_DEFINITIONS "DYAD_NVME_CONNECT_OPTIONS=\"${connect_options}\"")
