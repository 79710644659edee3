// The start of the enclosure and of dyad-portals. The package's program serves in its own process
// until the controllers ask for an image. That process then becomes the image's supervisor.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/firmware/local_platform.h"
#include "supervisor/supervisor.h"

namespace dyad::supervisor {

// Serves until a signal or options.on_restart, which it sets, and leaves no thread or open file.
// Returns whether the latter has stopped it.
using ServeFunction = absl::FunctionRef<StatusOr<bool>(upgrade::LocalPlatformOptions options)>;

// Returns the exit code. If the firmware directory or the keys are missing or unusable, the
// package's program runs, and boots no image.
StatusOr<int> run_service(SupervisorOptions options, ServeFunction serve);

}  // namespace dyad::supervisor
