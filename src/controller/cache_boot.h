#pragma once

#include "common/io/task.h"
#include "controller/datapath/cache/cache_file.h"
#include "enclosure/client/heartbeat_client.h"

namespace dyad {

// The heartbeats that check a cache file replace the mailbox's report, so they must carry it too.
struct BootHeartbeats {
  HeartbeatClient& client;
  std::string payload;
};

// Returns the existing cache file if it can be trusted, and otherwise quarantines it and creates
// one with `new_identity` (safety rule 11). Fails on another array's file or an unrelated one.
Task<StatusOr<CacheFile>> open_cache_file(CacheMedium& medium, const BootHeartbeats& heartbeats,
                                          CacheIdentity new_identity);

// Creates a blank file, and quarantines any existing one.
Task<StatusOr<CacheFile>> create_cache_file(CacheMedium& medium, const BootHeartbeats& heartbeats,
                                            CacheIdentity identity);

}  // namespace dyad
