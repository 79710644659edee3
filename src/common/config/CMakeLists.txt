dyad_add_module(config DEPENDS dyad_io dyad_nvme_wire dyad_protocol dyad_reservations)
target_link_libraries(dyad_config PRIVATE absl::time OpenSSL::Crypto PkgConfig::tomlplusplus)
