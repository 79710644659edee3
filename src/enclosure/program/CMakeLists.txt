dyad_add_program(dyad-enclosure DEPENDS CLI11::CLI11 dyad_config dyad_drive_repair dyad_enclosure
                 dyad_enclosure_upgrade dyad_supervisor)
