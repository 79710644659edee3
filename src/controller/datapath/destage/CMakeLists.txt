dyad_add_module(destage DEPENDS dyad_cache dyad_drive_io)
