#pragma once

#include <array>

#include "common/base/status.h"

namespace dyad {

// Makes this process's TCP connections, listening ports and file locks end as soon as it exits or
// is killed, instead of after the kernel has unmapped its memory (journal/decisions/exit-guard.md).
//
// Call it once, on the main thread. The process must not call exec afterwards; its children may.
Status start_exit_guard();

// Resetting hundreds of connections takes milliseconds, so those from or to these ports go first.
using UrgentPorts = std::array<uint16_t, 3>;
void set_urgent_ports(const UrgentPorts& ports);
// Resets them now. A process that is about to exit saves their peers the wait for its threads.
void reset_urgent_connections();

// False in a sanitizer build, where start_exit_guard does nothing: a sanitizer's runtime cannot
// share thread-local storage with a second process.
bool is_exit_guard_supported();

}  // namespace dyad
