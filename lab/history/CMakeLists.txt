dyad_add_module(history DEPENDS dyad_base protobuf::libprotobuf-lite)
