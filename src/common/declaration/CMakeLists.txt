dyad_add_module(declaration DEPENDS dyad_config nlohmann_json::nlohmann_json)
