// Checks a transaction against the rules in common/format/reservation.h, and derives its effects.
#pragma once

#include "common/base/status.h"
#include "common/format/reservation.h"
#include "enclosure/server/extent_set.h"

namespace dyad::enclosure {

struct TransactionPlan {
  ExtentSet granted_extents;
  ExtentSet released_extents;
  // Only redundant reservations change their extents, so not every drive must have zeroed them.
  bool is_redundant = true;
  // The volumes that are created or removed, or whose epoch or extents change.
  std::vector<VolumeId> access_changes;
};

// Fails with kAborted if the generation differs, and kInvalidArgument if a rule is broken.
StatusOr<TransactionPlan> plan_transaction(const ReservationTable& table,
                                           const ReservationTransaction& transaction);

ExtentSet get_reserved_extents(const ReservationTable& table);

}  // namespace dyad::enclosure
