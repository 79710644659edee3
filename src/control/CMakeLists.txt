dyad_add_module(control DEPENDS dyad_wire)
