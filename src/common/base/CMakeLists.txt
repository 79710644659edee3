pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

dyad_add_module(base DEPENDS absl::any_invocable absl::flat_hash_map absl::status absl::statusor
                absl::strings fmt::fmt Threads::Threads)
target_link_libraries(dyad_base PRIVATE absl::time PkgConfig::isal)

if(NOT DYAD_FIRMWARE_VERSION)
  set(DYAD_FIRMWARE_VERSION ${PROJECT_VERSION})
endif()
set_source_files_properties(version.cpp PROPERTIES
                            COMPILE_DEFINITIONS DYAD_FIRMWARE_VERSION="${DYAD_FIRMWARE_VERSION}")
