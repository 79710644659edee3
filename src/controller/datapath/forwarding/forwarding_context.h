#pragma once

#include "controller/datapath/assignment/shard_options.h"
#include "controller/datapath/mirror/mirror_link.h"
#include "controller/datapath/queue/retry_seniority.h"

namespace dyad {

// The parts of a shard that both ends of forwarding use.
struct ForwardingContext {
  Reactor& reactor;
  const ShardOptions& options;
  const std::unique_ptr<MirrorLink>& link;  // Null between mirror sessions.
  RetrySeniority& seniority;
};

}  // namespace dyad
