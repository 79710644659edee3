#pragma once

#include "cache/cache_file.h"
#include "enclosure_client/heartbeat_client.h"
#include "io/task.h"

namespace dyad {

// Returns the existing cache file if it can be trusted, and otherwise quarantines it and creates
// one with `new_identity` (safety rule 11). Fails on another array's file or an unknown format.
Task<StatusOr<CacheFile>> open_cache_file(CacheMedium& medium, HeartbeatClient& heartbeats,
                                          CacheIdentity new_identity);

}  // namespace dyad
