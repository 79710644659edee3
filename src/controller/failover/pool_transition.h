// The journal pool's part in the transactions of transition.h (safety rule 4).
//
// A journal write carries the epoch of its half, not that of a volume. So a boot claims its half
// before it gets a volume that uses the pool, a fence of any of its volumes revokes the half, and a
// boot that loses its half exits.
#pragma once

#include "controller/failover/transition.h"

namespace dyad {

// Plans the creation of the pool. The result is empty if that is not due.
Transition plan_pool_change(const ArrayState& state);

// Gives the halves the extents of a pool that `config` adds, or releases those of one that it
// removes.
void add_pool_reservations(const ArrayState& state, const wire::ArrayConfig& config,
                           Transition& transition);

// Plans this boot's claim of its half. Unless the result is empty, it must precede any failover.
Transition plan_pool_claim(const ArrayState& state, const Observations& observations);

// Adds the revocation of the half that `boot_id` holds, if any.
void revoke_pool_half(const ArrayState& state, BootId boot_id, Transition& transition);

// Returns whether a journal that `boot_id` starts now belongs in the pool. Otherwise it is a ring.
bool should_use_pool(const ArrayState& state, BootId boot_id);

// Returns null unless this boot holds its half.
std::shared_ptr<const PoolAssignment> make_pool_assignment(const ArrayState& state,
                                                           const Observations& observations);

}  // namespace dyad
