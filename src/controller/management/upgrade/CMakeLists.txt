dyad_add_module(upgrade DEPENDS dyad_config dyad_control_plane dyad_firmware
                TEST_DEPENDS dyad_sim_runtime)
