dyad_add_module(destage DEPENDS dyad_home)
