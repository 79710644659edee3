dyad_add_module(boot DEPENDS dyad_image)
