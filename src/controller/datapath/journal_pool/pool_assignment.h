#pragma once

#include "common/format/journal_pool_layout.h"
#include "controller/datapath/drive_io/drive_port.h"

namespace dyad {

static_assert(get_pool_half_id(Slot::a) == enclosure::first_shared_read_id);

// The journal pool, as a boot that holds the half of `slot` sees it.
struct PoolAssignment {
  JournalPoolLayout layout;
  std::array<DriveTarget, 2> halves;  // The enclosure checks the epoch only for writes.
  Slot slot = Slot::a;

  const DriveTarget& get_own_half() const { return halves[to_index(slot)]; }
};

}  // namespace dyad
