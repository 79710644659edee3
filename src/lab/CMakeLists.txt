dyad_add_module(lab DEPENDS dyad_api_client dyad_config dyad_enclosure_client dyad_link_proxy
                dyad_provision dyad_supervisor nlohmann_json::nlohmann_json)
