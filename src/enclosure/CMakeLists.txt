dyad_add_module(enclosure DEPENDS dyad_io dyad_link dyad_wire)
