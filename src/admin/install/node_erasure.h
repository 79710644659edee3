#pragma once

#include "common/base/status.h"

namespace dyad::install {

// Disables this machine's node, and destroys its cache, firmware, secrets and configuration. An
// enclosure's drives stay. It refuses a node that runs, and may be repeated after a failure.
// Without `force`, it changes nothing and fails with the list of files.
Status erase_node(bool force);

}  // namespace dyad::install
