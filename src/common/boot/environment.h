// The environment variables that a supervisor and dyad-firmware pass to a program of an image.
// The launcher includes this file, so it must need no library of the distribution.
#pragma once

namespace dyad {

constexpr const char* controller_program_name = "dyad-controller";
constexpr const char* enclosure_program_name = "dyad-enclosure";
constexpr const char* portals_program_name = "dyad-portals";
constexpr const char* supervisor_program_name = "dyad-supervisor";

// The descriptor number of the progress socket, on which the supervisor sends one message: the
// wire::BootState of this boot.
constexpr const char* progress_descriptor_variable = "DYAD_PROGRESS_FD";
// Supervisors before release 2.0.0 set neither of these two.
constexpr const char* component_variable = "DYAD_COMPONENT";  // One of the names above.
constexpr const char* supervisor_version_variable = "DYAD_SUPERVISOR_VERSION";
// dyad-firmware sets it.
constexpr const char* bundle_variable = "DYAD_BUNDLE";

}  // namespace dyad
