#pragma once

#include <memory>
#include <string>

#include "common/io/cache_medium.h"
#include "common/io/reactor.h"

namespace dyad {

// Returns the medium that maps the file at `path`. It holds an exclusive lock on "<path>.lock", and
// fails with kUnavailable if another process keeps that lock for a second. `is_battery_backed`
// declares that unsynced stores survive a reboot. Destroy the medium before `control_reactor`.
StatusOr<std::unique_ptr<CacheMedium>> create_mapped_cache_medium(Reactor& control_reactor,
                                                                  const std::string& path,
                                                                  bool is_battery_backed);

}  // namespace dyad
