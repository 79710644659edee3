dyad_add_module(host DEPENDS dyad_history dyad_io dyad_wire)
