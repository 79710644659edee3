// The owner's transactions in its volumes' conversions (docs/conversion.md). A change of the
// configuration begins a conversion, and only these end it. So no owner can miss an end.
//
// Invariants:
// - A volume changes its layout only in a new epoch, with an empty log. So no journal, cache or
//   write in flight of one layout matters in the other.
// - The recovery record has a cursor only in a conversion.
#pragma once

#include "controller/failover/transition.h"

namespace dyad {

// Returns nullopt unless `volume` is being converted. `target` is its placement if it is copied to
// the store. `is_settled` is whether it is mirrored in a stable session, and due to stay here.
std::optional<ConversionAssignment> make_conversion_assignment(
    const ArrayState& state, const VolumeState& volume, const std::optional<StorePlacement>& target,
    bool is_settled);

// Plans the switches and cancellations that are due, and with `are_cursors_due` the new cursors.
// plan_failover must have nothing to do.
Transition plan_conversion_steps(const ArrayState& state, const Observations& self,
                                 bool are_cursors_due, Lsn initial_lsn);

}  // namespace dyad
