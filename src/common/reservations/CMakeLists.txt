dyad_add_module(reservations DEPENDS dyad_base)
