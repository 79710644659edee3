dyad_add_module(cache DEPENDS dyad_io dyad_protocol)
