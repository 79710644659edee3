// All that limits the share of the drives which a rebuild and a scrub take.
#pragma once

#include "common/base/time.h"

namespace dyad {

// Of the controller's drive work, while hosts wait. See PacedJob.
constexpr double rebuild_share = 0.25;
constexpr double rebalance_share = 0.05;
constexpr double scrub_share = 0.05;

// Each rebuild has one stripe's rows in flight, which is one command for each column. The array's
// partitions divide this number.
constexpr size_t array_rebuild_count = 32;
constexpr size_t min_partition_rebuild_count = 2;
constexpr size_t max_partition_rebuild_count = 8;
// Before it returns to segments that it could not finish.
constexpr Duration rebuild_retry_delay = 100ms;
// A root leaves a drive this long after reads have begun to bypass it, at most.
constexpr Duration root_move_interval = 500ms;
// A journal segment that a scrub cannot free within it counts as skipped.
constexpr Duration journal_renewal_timeout = 30s;
// A takeover repeats at most this much of a scrub.
constexpr Duration scrub_commit_interval = 5s;

}  // namespace dyad
