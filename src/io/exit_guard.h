#pragma once

#include "base/status.h"

namespace dyad {

// Makes this process's TCP connections, listening ports and file locks end as soon as it exits or
// is killed, instead of after the kernel has unmapped its memory (journal/exit-guard.md).
//
// Call it once, on the main thread. The process must not call exec afterwards; its children may.
Status start_exit_guard();

// False in a sanitizer build, where start_exit_guard does nothing: a sanitizer's runtime cannot
// share thread-local storage with a second process.
bool is_exit_guard_supported();

}  // namespace dyad
