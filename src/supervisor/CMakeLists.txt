dyad_add_module(supervisor DEPENDS dyad_boot dyad_firmware absl::time)
dyad_add_program(dyad-supervisor DEPENDS dyad_config dyad_supervisor CLI11::CLI11)
