dyad_add_module(mirror DEPENDS dyad_cache dyad_link dyad_scheduler)
