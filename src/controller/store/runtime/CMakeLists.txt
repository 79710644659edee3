dyad_add_module(store_runtime DEPENDS dyad_io dyad_scheduler dyad_store_format
                TEST_DEPENDS dyad_store_support)
