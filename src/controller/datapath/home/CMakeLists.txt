dyad_add_module(home DEPENDS dyad_cache dyad_drive_io)
