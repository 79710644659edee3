// Operations on the cache of a stopped controller, on its own machine.
#pragma once

#include <string>

#include "common/base/status.h"

namespace dyad::install {

// Makes the cache survive a reboot (safety rule 11): it syncs a cache file, or saves a live cache.
// A controller does this itself on SIGTERM, but not if it is killed, fenced or still booting.
Status sync_cache_file(const std::string& config_path);

// Replaces the cache by a copy of the file at `source_path`, and quarantines the existing one.
Status restore_cache_file(const std::string& config_path, const std::string& source_path,
                          bool allows_corruption);

}  // namespace dyad::install
