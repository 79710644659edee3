dyad_add_module(upgrade DEPENDS dyad_config dyad_control_plane dyad_link dyad_boot
                TEST_DEPENDS dyad_sim_runtime)
