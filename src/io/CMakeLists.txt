dyad_add_module(io DEPENDS dyad_base)
