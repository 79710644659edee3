dyad_add_module(partition_store DEPENDS dyad_collector dyad_rebuild
                TEST_DEPENDS dyad_store_support dyad_volume)
