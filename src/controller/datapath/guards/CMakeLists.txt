dyad_add_module(guards DEPENDS dyad_queue)
