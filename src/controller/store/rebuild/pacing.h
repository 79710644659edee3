// All that limits the share of the drives which a rebuild and a scrub take.
#pragma once

#include "common/base/time.h"

namespace dyad {

// Of one partition. Each has one stripe's rows in flight, which is one command for each column.
constexpr size_t concurrent_rebuild_count = 2;
// Before it returns to segments that it could not finish.
constexpr Duration rebuild_retry_delay = 100ms;
// A scrub takes one segment at a time, and then pauses for this multiple of the time that it took.
constexpr int scrub_pause_factor = 1;

}  // namespace dyad
