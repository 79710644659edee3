// Chooses the state with which a run begins, from the store and its copies on the drives.
#pragma once

#include "enclosure/server/storage.h"

namespace dyad::enclosure {

struct RecoveredState {
  StoredState state;
  bool is_store_stale = false;  // The state is from the drives.
  // Why each drive cannot be used. Unless all data is redundant, none has an error.
  std::array<Status, drive_count> drive_errors;
};

// `stored` is what the store has. It changes nothing. It fails, and names the files, unless the
// state has every commit that took effect, and the array can do without the unusable drives.
StatusOr<RecoveredState> recover_state(StatusOr<StoredState> stored, const Drives& drives);

// Returns the newest copy on any drive, whether or not it is current.
std::optional<StoredState> find_newest_copy(const Drives& drives);

}  // namespace dyad::enclosure
