dyad_add_module(shard DEPENDS dyad_volume)
