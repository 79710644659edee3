dyad_add_module(frontend DEPENDS dyad_io)
