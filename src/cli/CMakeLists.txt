dyad_add_module(cli DEPENDS
                CLI11::CLI11
                dyad_base
                dyad_config)
dyad_add_program(dyad DEPENDS dyad_cli)
