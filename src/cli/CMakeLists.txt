dyad_add_module(cli DEPENDS
                CLI11::CLI11
                dyad_api_client
                dyad_console
                dyad_fleet
                dyad_history
                dyad_lab
                dyad_scenario
                dyad_telemetry
                dyad_upgrade
                dyad_config)
target_link_libraries(dyad_cli PRIVATE PkgConfig::httplib)
dyad_add_program(dyad DEPENDS dyad_cli)
