#include "controller/datapath/home/home_context.h"

namespace dyad {

HomeContext::HomeContext(Reactor& shard_reactor, DriveQueue& foreground, DriveQueue& background,
                         const std::atomic<int>& urgent_shard_count,
                         const HomeOptions& home_options)
    : Condition(shard_reactor),
      reactor(shard_reactor),
      foreground_drives(foreground),
      background_drives(background),
      options(home_options),
      cache(options.metadata_cache_bytes / sizeof(MetadataSector)),
      urgent_shard_count_(urgent_shard_count) {}

}  // namespace dyad
