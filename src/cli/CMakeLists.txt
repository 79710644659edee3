dyad_add_module(cli DEPENDS
                CLI11::CLI11
                dyad_api_client
                dyad_fleet
                dyad_history
                dyad_lab
                dyad_scenario
                dyad_telemetry
                dyad_upgrade
                dyad_config)
dyad_add_program(dyad DEPENDS dyad_cli)
