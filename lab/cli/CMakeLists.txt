dyad_add_module(lab_cli DEPENDS dyad_cli dyad_scenario)
dyad_add_program(dyad DEPENDS dyad_lab_cli)
