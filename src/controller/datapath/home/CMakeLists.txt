dyad_add_module(home DEPENDS dyad_destage)
