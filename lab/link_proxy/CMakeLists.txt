dyad_add_module(link_proxy DEPENDS dyad_config dyad_io)
dyad_add_program(dyad-link-proxy DEPENDS dyad_link_proxy)
