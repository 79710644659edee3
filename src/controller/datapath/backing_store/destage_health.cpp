#include "controller/datapath/backing_store/destage_health.h"

namespace dyad {

bool DestageHealth::can_use_drives() const { return !is_stalled && !is_delayed; }

// A corrupt record counts as unreadable only after seconds, in which a flood would fill the cache.
bool DestageHealth::blocks_request(bool is_bulk) const {
  return !can_use_drives() || (is_bulk && has_corrupt_records);
}

// A stall may show only later, or never if a drive hangs, so a lagging checkpoint counts as one.
bool DestageHealth::retains_journal_space() const {
  return is_stalled || has_failed_load || is_journal_exhausted;
}

bool DestageHealth::is_reported_stalled() const { return is_stalled || was_recently_stalled; }

}  // namespace dyad
