dyad_add_module(upgrade DEPENDS dyad_config dyad_control dyad_link dyad_supervisor
                TEST_DEPENDS dyad_sim_runtime)
