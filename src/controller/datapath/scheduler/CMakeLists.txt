dyad_add_module(scheduler DEPENDS dyad_base)
