dyad_add_module(assignment DEPENDS dyad_guards dyad_home)
