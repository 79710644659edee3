#pragma once

#include "common/base/status.h"

namespace dyad {

// Replaces standard error with a non-blocking pipe, which a separate process copies to the previous
// standard error. So a log that blocks delays neither this process nor its exit, and queued lines
// are still written after a crash or a kill. Child processes share the pipe and the relay.
//
// Call it before any thread starts and before any secret is loaded.
Status start_log_relay();

}  // namespace dyad
