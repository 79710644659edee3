dyad_add_module(telemetry DEPENDS dyad_config dyad_control_plane dyad_frontend dyad_upgrade
                nlohmann_json::nlohmann_json)
