// What a pool with under 5% free erases before its time: deleted volumes and scheduled snapshots
// that are not locked, oldest first, until about 6% would be free.
//
// Freed blocks count only once a merge has found them. So the configuration remembers how many are
// expected, and they count as free meanwhile. Otherwise each round would erase as much again.
#pragma once

#include "controller/control_plane/control_plane.h"

namespace dyad {

// Fails with kResourceExhausted if the pool has under 5% free.
Status check_space_for_snapshot(const ArrayView& view);

bool is_early_expiry_due(const ArrayView& view);
// An ArrayMutation. It fails with kAborted unless is_early_expiry_due.
Status apply_early_expiry(const ArrayView& view, wire::ArrayConfig& config, RecordEditor& records);

}  // namespace dyad
