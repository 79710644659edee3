#pragma once

#include "controller/portal_takeover/portal_addresses.h"

namespace dyad {

// Returns this machine's addresses whose interface is operational. It needs no capability.
StatusOr<AddressSet> list_reachable_addresses();

}  // namespace dyad
