dyad_add_module(config DEPENDS dyad_host_reservations dyad_io dyad_wire)
target_link_libraries(dyad_config PRIVATE absl::time PkgConfig::tomlplusplus)
