dyad_add_module(firmware DEPENDS dyad_boot dyad_link)
