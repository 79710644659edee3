dyad_add_module(segments DEPENDS dyad_root dyad_stripe absl::btree absl::flat_hash_set
                TEST_DEPENDS dyad_store_support)
