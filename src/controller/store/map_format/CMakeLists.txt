dyad_add_module(map_format DEPENDS absl::btree absl::flat_hash_map dyad_store_format)
