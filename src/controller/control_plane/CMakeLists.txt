dyad_add_module(control_plane DEPENDS absl::btree dyad_config dyad_io dyad_protocol dyad_store_format)
