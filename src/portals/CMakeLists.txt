pkg_check_modules(libmnl REQUIRED IMPORTED_TARGET libmnl)
pkg_check_modules(libnftables REQUIRED IMPORTED_TARGET libnftables)

dyad_add_module(portals DEPENDS dyad_firmware dyad_io dyad_portal_service)
target_link_libraries(dyad_portals PRIVATE PkgConfig::libmnl PkgConfig::libnftables)
dyad_add_program(dyad-portals DEPENDS dyad_portals dyad_supervisor CLI11::CLI11)
