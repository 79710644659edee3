#pragma once

#include "base/status.h"

namespace dyad {

// Makes this process's TCP connections, listening ports and file locks end as soon as it exits or
// is killed, instead of after the kernel has unmapped its memory (journal/exit-guard.md).
//
// Call it once, on the main thread. The process must not call exec afterwards; its children may.
// In a sanitizer build it does nothing.
Status start_exit_guard();

}  // namespace dyad
