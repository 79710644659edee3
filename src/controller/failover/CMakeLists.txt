dyad_add_module(failover DEPENDS dyad_config dyad_control_plane dyad_shard
                TEST_DEPENDS dyad_backup_stream dyad_enclosure)
