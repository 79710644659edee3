dyad_add_module(block_map DEPENDS absl::btree dyad_map_format dyad_store_runtime
                TEST_DEPENDS dyad_map_support)
