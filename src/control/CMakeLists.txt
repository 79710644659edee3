dyad_add_module(control DEPENDS dyad_io dyad_wire)
