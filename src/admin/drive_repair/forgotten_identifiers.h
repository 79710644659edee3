// An old store has forgotten identifiers that are still in use elsewhere: journal records have
// volume IDs and epochs, and the devices of hosts have NSIDs.
#pragma once

#include "common/base/status.h"
#include "enclosure/server/stored_state.h"

namespace dyad::drive_repair {

// Adds to `update` the changes that advance each counter in `table` past the values that
// `lost_commit_count` commits can have assigned.
Status skip_forgotten_identifiers(const ReservationTable& table, uint64_t lost_commit_count,
                                  enclosure::StateUpdate& update);

}  // namespace dyad::drive_repair
