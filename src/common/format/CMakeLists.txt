dyad_add_module(format DEPENDS dyad_base)
