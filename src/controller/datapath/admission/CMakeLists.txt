dyad_add_module(admission DEPENDS dyad_base)
