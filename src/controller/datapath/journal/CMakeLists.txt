dyad_add_module(journal DEPENDS dyad_cache dyad_drive_io)
