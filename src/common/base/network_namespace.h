// A socket stays in the network namespace in which it was created, and so do threads and children.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "common/base/status.h"

namespace dyad {

// Moves the calling thread into the namespace at `path`, such as /run/netns/NAME. It does nothing
// if `path` is empty or the thread is already there.
Status enter_network_namespace(const std::string& path);

// Calls `action` in the namespace at `path`, and then returns to the current one.
Status run_in_network_namespace(const std::string& path, absl::FunctionRef<Status()> action);

}  // namespace dyad
