dyad_add_module(lab_array DEPENDS dyad_api_client dyad_config dyad_enclosure_client dyad_link_proxy
                dyad_install dyad_provision dyad_boot nlohmann_json::nlohmann_json)
